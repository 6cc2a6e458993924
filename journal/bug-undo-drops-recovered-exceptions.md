# An undo dropped the exceptions that an earlier recovery had listed

- **Found by** an independent tester (a model) of [a fix](bug-recovery-drops-cutoff-exception.md).
- **Symptom.** A recovery listed a write as `verdict_changed` or `credential_revoked`. An undo of an unrelated, earlier recovered write then left it on no list.
- **Cause.** The undo stages the archived writes, which run before the sites' copies. Only those copies had the causes.
- **Fix.** A staged write takes the causes of its archived report. If that report's verdict differs from the archived one, it gets `verdict_changed`.
- **Why the checks missed it.** No test compared the exceptions after an undo inside a recovery that had changed a verdict.
- **Test.** `CutoffExceptionRecoveryTest.undoOfARecoveredWriteKeepsTheOtherExceptions`.
