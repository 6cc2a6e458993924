# A holding with a numeric holder_site could not be changed or deleted

This bug is open for a decimal, a list or an object that an earlier release stored.

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An import stored `"holder_site": 17`. Every release, import and deletion at headquarters then got `evaluation_error`.
- **Cause.** No rule checked the type, and an override lists its exception at the stored site, which must be text.
- **Fix.** The rules reject a `holder_site` that is not text, and an override converts a stored integer or boolean.
- **Why the rest is open.** An expression can neither test for those types nor convert them. A fix would drop the site from the message of every override, and needs a change of execution.
  To delete such a record, register its rule without `check_replaced_holding`'s steps for a moment.
- **Cost.** Each procedure that changes a holding has a new version.
- **Why the checks missed it.** No imported record had a holder's field of another type.
- **Test.** `ImportedHoldingTest.numericHolderSiteIsRejectedAndAStoredOneCanBeDeleted`, and `storedHoldingWithAListAsItsHolderSiteCanBeDeleted`, an expected failure.
