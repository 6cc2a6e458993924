# A recovery lost expired writes that an earlier `authorize-history` had kept

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A restore without a recovery keeps some writes. Their verdicts expire, and a second restore starts from before them. Its recovery omitted them, and no list had them.
- **Cause.** A node abandoned the whole committed vector of the history that it left, also the part before the fork point. Only a verdict showed that such a write was kept.
- **Fix.** A restore stores each set's committed vector at the fork point in the set's partition. A node keeps one record for each history that it has left (`site.log.LeftHistory`), and abandons only what lies above that vector and above the recoveries that the restored history holds. The first attempt took a later verdict of the session as evidence. That brought back a given-up receipt of 999 whose session had continued.
- **Cost.** Version 2 of the file `abandoned-vector`, and one record for each origin and restore. Two cases needed later fixes: [a restore that 0.3.0 made](bug-earlier-release-abandons-kept-writes.md), and [a batch that the fork point splits](bug-authorization-abandons-split-batch.md).
- **Why the checks missed it.** No seed authorized a history without a recovery.
- **Test.** `RecoveryRetentionTest.expiredWriteThatAnAuthorizationKeptIsRecovered` and `writeThatALaterAuthorizationGaveUpDoesNotReturn`.
