# A given-up write returns if it was pending at the fork point

This bug is obsolete: with [resubmission](resubmission.md), no admin gives up a write that a site holds. The rest describes release 0.6.0.

- **Found by** a developer (a model), as a limit of [a fix](bug-older-backup-returns-given-up-writes.md), and reproduced in the simulator.
- **Symptom.** A write is accepted before the fork point of an `authorize-history`, and commits after it. Its site misses the authorization, and its verdict expires. A recovery from an older backup runs it again, and lists it as `unknown`. It also returns, unlisted, if [an earlier recovery had given it a new CSN](bug-missed-authorization-omits-kept-write.md). A node that followed [a restore of release 0.4.0 or earlier](bug-earlier-release-abandons-kept-writes.md) can report such a write too.
- **Cause.** The node lacks the write's original CSN, and the fork vector. It reports a write that may have been kept, since to omit it could lose it.
- **Left to try.** A partial fix was drafted, but it was not finished and never ran, so it has not failed. A restore stores each replica set's highest committed timestamp in every set, and the nodes pass those on with their known restores. A node that missed the authorization omits an entry with a higher timestamp. The draft lacks the field in `recovery.proto`, and needs a test of the upgrade.
- **Limits of that design.** To omit no kept write, it must leave out a set with marks of an interrupted entry, a write of format version 1 or 2, and a write that was accepted in an earlier generation, which a recovery may have run. It also misses a pending entry with a lower timestamp, as of an isolated node, and any restore of an earlier release. Whole fork vectors would cover the lower timestamps, but their total size grows with the square of the fleet and with every restart.
- **Test.** `RecoveryRetentionTest.givenUpWriteThatWasPendingAtTheForkPointDoesNotReturn`, which is expected to fail.
