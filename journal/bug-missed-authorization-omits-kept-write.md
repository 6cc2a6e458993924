# A site that missed an `authorize-history` omitted a write that it had kept

- **Found by** an independent tester (a model) of [a fix](bug-older-backup-returns-given-up-writes.md), which caused it. No release had it.
- **Symptom.** A receipt lies between two backups. The first is restored and recovered. The site is cut, and the second is restored and authorized. A recovery from the first backup then lacked the receipt.
- **Cause.** The node took every CSN after the authorization's fork point for a given-up commit. The first recovery had given the receipt such a CSN.
- **Fix.** If the fork point is not in the node's own history, its CSNs are no evidence. It omits a write only if that was accepted at or after the fork point, or if the restored history holds the fork point.
- **Cost.** A given-up write that was [pending at that fork point](bug-pending-given-up-write-returns.md) returns.
- **Why the checks missed it.** No test restored a backup of a history that a recovery had already left, with a cut site.
- **Test.** `RecoveryRetentionTest.recoveredWriteThatAMissedAuthorizationKeptIsRecovered`.
