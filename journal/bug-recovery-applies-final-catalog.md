# A recovery applied the final catalog to writes that committed under an earlier one

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** After the runbook's step 4, a repeated `revoke --all-pending-writes` rejected 5 committed receipts, and a transfer that had used a temporary right was forbidden. Calls of a version that was superseded later met record rules, and were listed as `version_closed`.
- **Cause.** The repeated changes precede all recovered writes, wherever they were in the old order.
- **Fix.** Nodes report the CSNs of their catalog records, and a committed write runs under a catalog without the later ones. A right that left no record is taken from the verdict, and the write is listed. No write runs while a reported procedure version is missing or has another definition. Skipping only the permission checks was the first idea, but record rules, `has_site` and scheduled calls read the catalog too. Taking the records themselves from the sites would let a site change the catalog. The first version of the fix had two faults, which `RecoveryEquivalence` found: it gave all of a site's removed rights one position, and a second recovery saw the repeated changes before all writes. Each removal now has its own position, and the replay stores the positions that it reaches.
- **Cost.** During a recovery, a site node can claim a right by reporting a verdict; each such write is listed.
- **Why the checks missed it.** The restore seeds had only plain writes at sites. `RecoveryEquivalence` now runs the whole workload, and compares the recovered fleet with the lost one.
- **Test.** `RecoveryEnvironmentTest.repeatedRevocationRejectsOnlyThePendingWrites`, `secondRestoreOfOneBackupKeepsThePositionOfARepeatedRevocation`, `writeKeepsARightThatWasGrantedAndRemovedAfterTheBackup`, `callOfAVersionThatWasSupersededLaterMeetsNoRecordRuleAndIsNotListed` and `replayWaitsUntilEveryLostProcedureVersionIsRegistered`.
