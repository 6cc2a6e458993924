# A given-up write returns if it was pending at the fork point

This bug is open.

- **Found by** a developer (a model), as a limit of [a fix](bug-older-backup-returns-given-up-writes.md), and reproduced in the simulator.
- **Symptom.** A write is accepted before the fork point of an `authorize-history`, and commits after it. Its site misses the authorization, and its verdict expires. A recovery from an older backup runs it again, and lists it as `unknown`. It also returns, unlisted, if [an earlier recovery had given it a new CSN](bug-missed-authorization-omits-kept-write.md). A node that followed [a restore of release 0.4.0 or earlier](bug-earlier-release-abandons-kept-writes.md) can report such a write too.
- **Cause.** The node lacks the write's original CSN, and the fork vector. It reports a write that may have been kept, since to omit it could lose it.
- **Left to try.** No fix was attempted. Only a set's own nodes get its fork vector. If every set kept the vectors of all, the nodes that followed could pass them on with their known restores. That needs a new stored record, whose total size grows with the square of the fleet. It cannot help after a restore of an earlier release.
- **Test.** `RecoveryRetentionTest.givenUpWriteThatWasPendingAtTheForkPointDoesNotReturn`, which is expected to fail.
