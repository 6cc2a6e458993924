# Undoing a registration renumbered the procedure's later versions

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** Committed calls of version 3 became `unknown_procedure`. Calls of the undone version 2 would have run its successor's definition.
- **Cause.** A registration took the number after the latest, and writes name versions by number.
- **Fix.** The undo stores the number as a closed version without a definition, and registrations skip such numbers.
- **Cost.** Version numbers can have gaps.
- **Why the checks missed it.** No test undid a catalog change.
- **Test.** `RecoveryEnvironmentTest.undoneRegistrationKeepsItsVersionNumber`.
