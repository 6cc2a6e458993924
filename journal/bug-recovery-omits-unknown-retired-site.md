# A recovery silently lost a site that was added and retired after the backup

- **Found by** a review (by a model) of the recovery's code, and by an independent tester (a model) of restores.
- **Symptom.** 30 committed units were gone, and the report named no missing node.
- **Cause.** Neither the backup nor the final topology has the site, so the group neither awaited nor accepted its reports.
- **Fix.** The other sites report its retirement. No write runs until the admin has registered the site again, and `blockers` says so.
- **Cost.** One more step for the admin in this case.
- **Why the checks missed it.** No seed adds a site after its backup.
- **Test.** `RetiredSiteRecoveryTest.replayWaitsUntilASiteThatWasAddedAndRetiredAfterTheBackupIsRegistered`.
