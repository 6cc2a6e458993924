# A recovered write that an admin gave up returned at a later recovery

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A receipt was recovered, removed by a restore with `authorize-history`, and ran again in a third restore.
- **Cause.** [The fix for expired verdicts](bug-second-recovery-drops-expired-writes.md) abandoned only the committed vector, which recovered writes do not advance.
- **Fix.** A node that leaves a history without a report also abandons the entries of its earlier histories.
- **Cost.** A recovery from an older backup does not bring those back once their verdicts have expired.
- **Why the checks missed it.** No seed authorized a history without a recovery.
- **Test.** `RecoveryRetentionTest.recoveredWriteThatWasGivenUpDoesNotReturn`.
