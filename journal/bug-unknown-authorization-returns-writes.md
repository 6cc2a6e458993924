# Given-up or undone writes return if no node that knows of that connects in time

This bug is obsolete: with [resubmission](resubmission.md), no admin gives up a write that a site holds. The rest describes release 0.6.0.

- **Found by** a developer (a model), as a limit of [a fix](bug-older-backup-returns-given-up-writes.md). An independent tester (a model) showed it for an undo.
- **Symptom.** A site misses an `authorize-history` or an undo. A second restore starts from before it, and no node that followed it connects within half of the recovery's wait. The site's given-up or undone writes commit again, and no list has them.
- **Cause.** The restored group and the absent site both lack the record of the first restore.
- **Why it stays.** The group receives the same messages after a restore that no node followed, and must then recover those writes (`RetiredSiteRecoveryTest.restoreThatNoNodeFollowedDoesNotOutlastTheWait`). It could only wait for every node, which would make `--wait-seconds` void. A longer wait or a backup from after the first restore avoids it.
- **Test.** `RetiredSiteRecoveryTest.givenUpWriteDoesNotReturnIfTheOtherSitesAreLate`, which is expected to fail.
