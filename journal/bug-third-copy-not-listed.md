# A mispredicted third copy was not listed

- **Found by** simulator seed 10, after other changes had shifted its run. Release 0.6.0 has the same code.
- **Symptom.** A site answered `deferred` for a write that had been rejected, and no exception listed it.
- **Cause.** The write was decided through one site. A second copy gave another site its own copy of the verdict, which expires later. A third copy then arrived there with another prediction.
  The site's copy of a verdict may have its result withheld, so the commit group compared with the first verdict, and listed nothing when that had expired.
- **Fix.** From command version 4 on, it then compares with the site's copy. If that one's result is withheld, a correct prediction can be listed, which is the safe error.
- **Test.** `DuplicateWriteTest.mispredictedCopyIsListedAfterTheFirstVerdictHasExpired`, which failed without the fix.
