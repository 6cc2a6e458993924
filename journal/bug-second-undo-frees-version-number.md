# A second undo renumbered a procedure's versions

- **Found by** a review (by a model) of the recovery's code, and reproduced in the simulator.
- **Symptom.** One undo rejected the registration of version 2. A second started before that rejection, and version 3 became 2. Its committed calls were rejected.
- **Cause.** The [reservation](bug-undo-renumbers-procedure-versions.md) took the number from the undone commit. The second undo found only a rejection in the archive.
- **Fix.** The restore reads the first undo's replay step, which has that commit, and stages its result with the write.
- **Cost.** None.
- **Why the checks missed it.** No seed undoes a catalog change.
- **Test.** `RecoveryEnvironmentTest.undoneRegistrationKeepsItsVersionNumberThroughFurtherUndos`.
