# Given-up writes returned from a site that had missed the authorization

- **Found by** a developer (a model), while fixing [the opposite mistake](bug-authorization-abandons-kept-writes.md).
- **Symptom.** A site was cut while `authorize-history` gave up its receipt of 999, and returned during a later restore's recovery. The recovery after that ran the receipt again. If its verdict had expired, the first one did.
- **Cause.** The node left its history after a report, so it abandoned nothing. A write without a verdict was reported whatever the restores said.
- **Fix.** The first restore after the node's CSN decides. If that had no recovery, the node reports no committed write without a verdict, and abandons what followed that fork point.
- **Cost.** None. The case of [a backup from before the authorization](bug-older-backup-returns-given-up-writes.md) needed a later fix.
- **Why the checks missed it.** No seed authorized a history without a recovery.
- **Test.** `RecoveryRetentionTest.givenUpWriteOfASiteThatMissedTheAuthorizationDoesNotReturn`.
