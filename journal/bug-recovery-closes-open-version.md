# A recovery rejected the writes of a version that was closed after the backup

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The backup had a superseded procedure version that was kept open. An admin closed it later, and repeated that after the restore. The recovery rejected every write of the version since the backup as `version_closed`.
- **Cause.** A recovery hides a repeated change from earlier writes by deleting its record. A superseded version without a record of its state counts as closed by its successor, as in release 0.1.0.
- **Fix.** It shows the version as open to those writes. They have committed, so it was open for them.
- **Cost.** A replay step has a new flag, and logged steps without it run as before.
- **Why the checks missed it.** The tests closed a version only by registering the next, which the recovery hid too.
- **Test.** `ClosedVersionRecoveryTest`.
