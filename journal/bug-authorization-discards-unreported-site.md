# `authorize-history` discarded a late site's writes from before its fork point

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** A site missed a recovery. After a second restore without one, its 30 committed units were gone.
- **Cause.** The leader and the peers released every node by the latest restore alone.
- **Fix.** A node reports if the first restore after its CSN had a recovery. The report goes on listing the nodes that it missed.
- **Cost.** Each new leader of a restored history uses one CSN.
- **Why the checks missed it.** No seed mixed both kinds of restore.
- **Test.** `RecoveryOrderTest.siteThatMissedARecoveryReportsAfterARestoreWithoutOne`.
