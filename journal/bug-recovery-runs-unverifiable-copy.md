# A recovery can run a copy that was listed as `duplicate_unverifiable`

This bug is fixed by [resubmission](resubmission.md), and its test passes. The rest describes release 0.6.0.

- **Found by** a review (by a model) of the [fix for expired commits](bug-recovery-rejects-expired-commit.md).
- **Symptom.** A write is rejected at one site. Another site holds a copy, and stays cut until that verdict has expired. Its upload is listed as `duplicate_unverifiable`. A supervisor resolves that, and the exception expires. A recovery from a backup that predates all this can run the copy, and lists it as `unknown`.
- **Cause.** Nothing at the copy's site then tells it from a write that committed, and its estimated position can precede the rejection's. Until that fix, a repeated revocation stopped such a copy, together with the principal's committed writes.
- **Attempt.** The node does not report `had_committed` while the exception exists. Once that is deleted, the site has no evidence left. Keeping a mark would change the effects of the expiry command, which needs a new command version, and would not cover the exceptions that are already gone. That was not built.
- **Test.** `ExpiredCommitRecoveryTest.revocationRejectsALateCopyWhoseExceptionHasExpired`, an expected failure.
