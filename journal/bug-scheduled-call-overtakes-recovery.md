# Scheduled calls ran before the recovery

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** After an undo, a pick that had committed in time became `reservation_expired`.
- **Cause.** The scheduler checked only that its member leads.
- **Fix.** It issues nothing until the history is authorized, or while a late round is pending. Verdicts and exceptions do not expire before the authorization either.
- **Cost.** Calls are late by the duration of the recovery.
- **Why the checks missed it.** The restore seeds had only plain writes at sites. `RecoveryEquivalence` now runs the whole workload, and compares the recovered fleet with the lost one.
- **Test.** `RecoveryEnvironmentTest.scheduledCallDoesNotOvertakeTheRecoveredWrites`.
