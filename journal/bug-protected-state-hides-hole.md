# The state was `protected` while no backup reached the witnesses' log

- **Found by** an independent tester (a model) of the operator's tools. Another one reproduced it on real processes.
- **Symptom.** All three witnesses lost their disks, and an admin ran `found-witnesses`. The state was `protected` at once. A restore from the only backup was refused with "no witness has entry 5". This lasted until the early backup, and so for as long as backups failed.
- **Cause.** The members had truncated their logs, so the new witnesses' logs began after the backup. Only `needs_backup` considered that. A suspension that exceeds `witness.max_retained_bytes` leaves the same hole.
- **Fix.** The leader's gate has `has_hole` while two witnesses lack entries that follow the newest backup. Every member then reports `unprotected`, and `OxbowUnprotected` fires. A new leader keeps the report until it has listed the backups.
- **Limits.** Verdicts in that period have no mark, and do not wait for the backup. A fleet that has no usable backup at all still shows that only in `details.backup`.
- **Cost.** One optional field in `consensus.proto`, which 0.7.0 ignores.
- **Test.** `WitnessGateTest.groupIsUnprotectedUntilABackupReachesTheLogOfNewWitnesses`.
