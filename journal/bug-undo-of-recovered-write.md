# Undoing a recovered write rejected the other recovered writes

- **Found by** an independent tester (a model) of restores.
- **Symptom.** Receipts that had committed before their principal was revoked were rejected.
- **Cause.** The fork point was within the earlier recovery, so it had the catalog changes that the admin had repeated. An undo hid no change from archived writes.
- **Fix.** A change whose position the sites report after the fork point is hidden from the writes that preceded the earlier restore, and gets a position again.
- **Cost.** None.
- **Why the checks missed it.** The seeds undo only a write of the first generation.
- **Test.** `RecoveryEnvironmentTest.undoOfARecoveredWriteKeepsThePositionOfARepeatedRevocation`.
