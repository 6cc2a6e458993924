# A holding with a numeric holder_site could not be changed or deleted

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An import stored `"holder_site": 17`. Every release, import and deletion at headquarters then got `evaluation_error`.
- **Cause.** No rule checked the type, and an override lists its exception at the stored site, which must be text.
- **Fix.** The rules reject a `holder_site` that is not text. An expression can neither test for a stored decimal, list or object nor convert it. So from write version 4 on, an `exception` step takes a `site` of any other type as an unknown site.
- **Cost.** Each procedure that changes a holding has a new version. The message of `holding_overridden` no longer names the site; its details do.
- **Why the checks missed it.** No imported record had a holder's field of another type.
- **Tests.** `ImportedHoldingTest.numericHolderSiteIsRejectedAndAStoredOneCanBeDeleted` and `storedHoldingWhoseHolderSiteIsNoTextCanBeChanged`; `WriteContextTest.exceptionSiteThatIsNoStringIsUnknownFromWriteVersion4On`.
