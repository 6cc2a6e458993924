# A recovery loses expired writes that an earlier `authorize-history` had kept

This bug is open.

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A restore without a recovery keeps some writes. Their verdicts expire, and a second restore starts from before them. Its recovery omits them, and no list has them.
- **Cause.** A node abandons the whole committed vector of the history that it leaves, also the part before the fork point. Only a verdict shows that such a write was kept.
- **Why it is open.** There was no time to try a fix. It needs a range for each origin in place of a vector, and the committed vector at the fork point, which the sites do not get.
- **Test.** `RecoveryRetentionTest.expiredWriteThatAnAuthorizationKeptIsRecovered`, which is expected to fail.
