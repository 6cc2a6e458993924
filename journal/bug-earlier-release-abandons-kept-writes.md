# A recovery lost expired writes that an `authorize-history` of an earlier release had kept

- **Found by** a developer (a model), as a limit of [a fix](bug-authorization-abandons-kept-writes.md), and reproduced in the simulator.
- **Symptom.** Release 0.3.0 or earlier authorized a restore without a recovery. A later restore starts from before that fork point. Its recovery omitted the kept writes whose verdicts had expired, and no list had them.
- **Cause.** Those releases stored no fork vector, and a node marked its whole committed vector as abandoned.
- **Fix.** A node omits such a write only on evidence (`site.replica.FollowedAuthorizations`): the new history holds the old fork point, the write was accepted at or after it, its session never reached its sequence, or an earlier verdict of the session from before the fork point has not expired. Otherwise it reports the write, which the recovery runs and lists as `unknown`.
- **Cost.** A given-up write returns, listed, if it was pending at that fork point and its session has since passed its sequence. If another write had reused the sequence, the given-up one can take it back. No exact rule exists: a kept and a given-up write then leave the same bytes on every node.
- **Why the checks missed it.** The fixtures of the releases hold no restored history.
- **Test.** `RecoveryRetentionTest.expiredWriteThatAnAuthorizationOfAnEarlierReleaseKeptIsRecovered` and `writesThatAnEarlierReleaseGaveUpDoNotReturn`. They write the file `abandoned-vector` as 0.3.0 did.
