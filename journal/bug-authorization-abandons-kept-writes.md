# A recovery loses expired writes that an earlier `authorize-history` had kept

This bug is open.

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A restore without a recovery keeps some writes. Their verdicts expire, and a second restore starts from before them. Its recovery omits them, and no list has them.
- **Cause.** A node abandons the whole committed vector of the history that it leaves, also the part before the fork point. Only a verdict shows that such a write was kept.
- **Why it is open.** One fix was tried: report an abandoned write if the set has a verdict run of its session at or after it. That passes the test, but it brought back a given-up receipt of 999 whose session had continued, which needs no expiry and so is worse. An exact fix needs the committed vector at the fork point, which the sites do not get, and a range for each origin. There was no time for that.
- **Test.** `RecoveryRetentionTest.expiredWriteThatAnAuthorizationKeptIsRecovered`, which is expected to fail.
