# A holding with a numeric holder_site could not be changed or deleted

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An import stored `"holder_site": 17`. Every release, import and deletion at headquarters then got `evaluation_error`.
- **Cause.** No rule checked the type, and an override lists its exception at the stored site, which must be text.
- **Fix.** The rules reject a `holder_site` that is not text, and an override converts a stored integer or boolean. Expressions cannot test for the other types.
- **Cost.** Each procedure that changes a holding has a new version.
- **Why the checks missed it.** No imported record had a holder's field of another type.
- **Test.** `ImportedHoldingTest.numericHolderSiteIsRejectedAndAStoredOneCanBeDeleted`.
