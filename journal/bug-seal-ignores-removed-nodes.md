# An expiry rejected a pick that removed nodes had acknowledged in time

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two cut nodes acknowledged a pick, and were then removed from their site. The reservation expired, and their upload was rejected with `unknown_reservation`. The five picked units were available again.
- **Cause.** A seal awaited the markers of a site's current nodes, although a removed node still uploads its writes. Pending writes under an ended permission depend on the same seal.
- **Fix.** No node logs a marker while its replica set has a removed node that is not revoked, and the status names that node. The runbook's last step revokes it.
  A marker from before the removal can end one round without that node, but the seal rests on the previous round, which had it.
- **Not chosen.** Counting markers of removed nodes would change how stored markers execute.
- **Cost.** Removing a dead node no longer ends its block of the seal; revoking it does. A fleet with such nodes must revoke them at the upgrade, or those sites' reservations do not expire.
- **Why the checks missed it.** The tests removed only a dead node without writes, and asserted that the seal then ended. They now revoke it too.
- **Test.** `FleetChangeTest.expiryAwaitsThePickOfRemovedNodes`.
