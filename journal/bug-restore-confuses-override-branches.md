# After an override, a restore reused a generation or took the lost branch

- **Found by** an independent tester (a model) of disasters. The model `restore_plan.py` shows the case of a witness too.
- **Symptom.** A restore with an archive started the generation that an override had started, and its member could not run. A backup of a branch that an override had lost replaced protected commits. A witness with that branch won because its log was longer.
- **Cause.** The restore chose its generation before it read the archive. An override starts no branch at the witnesses, so equal lineages did not prove equal logs.
- **Fix.** The generation exceeds that of every backup and archived history. The restore compares the backup with the nearest digests and start records, and the witnesses' entries with each other. It refuses a difference.
- **Cost.** A few more reads from the witnesses.
- **Test.** `RestorePlanTest`.

## Limits

- An override [that left no evidence](bug-unseen-override-generation-is-reused.md) has a fix of its own.
- If the witness with the lost branch is down during the restore, it later keeps its own entries below the fork point. A later restore that reads those fails at a digest.
- A branch is told from the log's last digest on, so the log's last second is not compared.
