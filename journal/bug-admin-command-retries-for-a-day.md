# An admin command tried a refusing node for 24 hours

- **Found by** a review (by a model) of an [earlier fix](bug-backup-retries-at-unready-member.md), and then reproduced against a stub server.
- **Symptom.** `admin backup` did not end if its node answered the first check and then `not_ready`. By the code, the same held for a node that stopped then, and for `replace-member` and both overrides. A member that has only lost its quorum answers `commit_unreachable`, which was never repeated.
- **Cause.** The copy's timeout of 24 hours was the client's request timeout, which also bounds its retries.
- **Fix.** The 24 hours apply only to an attempt that is open. The client repeats a request that is not idempotent only for the request timeout, here `--timeout`. That replaces the backup's extra read.
- **Cost.** A node that falls silent after it has taken the command is still awaited, since it may be copying.
- **Why the checks missed it.** The test's node refused the first check too.
- **Test.** `BackupCommandsTest.backupFailsAtAMemberThatRefusesOnlyTheCommand` and `copyAfterARefusalMayOutlastTheTimeout`.
