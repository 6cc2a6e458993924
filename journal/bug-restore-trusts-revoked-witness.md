# A restore counted a revoked witness as one of its two

- **Found by** an independent tester (a model) of operations.
- **Symptom.** With one witness revoked and another cut off, the restore exited with 0 and said "exact".
- **Cause.** The restore's process runs no role, so its network has an empty catalog.
- **Fix.** The plan asks no witness whose principal the backup has revoked. If the replay reaches such a revocation, it starts again without that witness. The start after a gap leaves it out too.
- **Cost.** A second replay if a revoked witness still answers and the backup precedes its revocation. A witness that was reinstated after the backup counts only from the claim on.
- **Limits.** It covers the principal, which is what the manual revokes, and not a single certificate. A witness that forges a log can hide a revocation that follows the backup.
- **Test.** `RestorePlanTest.revokedWitnessDoesNotCount`.
