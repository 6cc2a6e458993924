# A recovery loses expired writes that an `authorize-history` of an earlier release had kept

This bug is open.

- **Found by** a developer (a model), as a limit of [a fix](bug-authorization-abandons-kept-writes.md), and reproduced in the simulator.
- **Symptom.** Release 0.3.0 or earlier authorized a restore without a recovery. A later restore starts from before that fork point. Its recovery omits the kept writes whose verdicts have expired, and no list has them. A backup from after the authorization avoids this.
- **Cause.** Those releases stored no fork vector, and a node marked its whole committed vector as abandoned.
- **Left to try.** No fix was attempted. Once a verdict has expired, the node has no CSN of the write to compare with the fork point. A retained segment has an upper bound of its CSNs, so the segments that end before the fork point could be recovered. For the segment that spans it, only the backup or archive of that restore tells kept writes from given-up ones.
- **Test.** `RecoveryRetentionTest.expiredWriteThatAnAuthorizationOfAnEarlierReleaseKeptIsRecovered`, which is expected to fail. It writes the file `abandoned-vector` as 0.3.0 did, and does not run that release.
