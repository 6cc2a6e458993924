# A restore counted a revoked witness as one of its two

- **Found by** an independent tester (a model) of operations.
- **Symptom.** With one witness revoked and another cut off, the restore exited with 0 and said "exact".
- **Cause.** The restore's process runs no role, so its network has an empty catalog.
- **Fix.** The plan asks no witness whose principal the backup has revoked. If the replay reaches such a revocation, it starts again without that witness. The start after a gap leaves it out too.
- **Cost.** A second replay if a revoked witness still answers and the backup precedes its revocation. A witness that was reinstated after the backup counts only from the claim on.
- **Limits.** A witness that forges a log can hide a revocation that follows the backup.
- **Test.** `RestorePlanTest.revokedWitnessDoesNotCount`.

## A revoked certificate

- **Found by** an independent tester (a model), by reading. Another one reproduced it on real processes.
- **Symptom.** After `revoke --credential-id` of a witness's certificate, the leader dropped that witness, but a restore still counted it.
- **Cause.** The first fix compared only names, and a link did not expose its certificate.
- **Fix.** `Link` has the peer's credential id. The restore's links refuse a revoked one, also for the start record and after a gap. A renewed certificate of that witness counts.
- **Cost.** The first survey waits 1.5 s for such a witness. No format or protocol changes.
- **Test.** `RestorePlanTest.witnessWithRevokedCertificateDoesNotCount`.
