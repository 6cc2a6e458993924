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

## Why a removal alone cannot end the block

The manual of release 0.2.0 said that removing a dead node ends its block. It also promised that a removed node still uploads its writes, that an expiry never takes what a site may have picked, and that a write
accepted before a permission ended still runs. These cannot all hold. Compare two runs in which a silent node is removed: in one it is dead, and in the other it is cut off with an acknowledged pick. The commit group sees the same
messages in both, for as long as the cut lasts. If it seals in the first run, it seals in the second, and rejects the pick. Only the operator knows which run it is, and the revocation states that the node will upload nothing more.

So the promises about acknowledged writes hold, and the step that ends the block is the revocation. Making the removal revoke the node would lose those writes instead.
The certificate's revocation, which that manual prescribed, does not suffice, because the catalog does not know whether the node has another.
The other exception to these promises, a rolled-back disk, was in that manual too, for any node; it is [now limited](bug-expiry-after-disk-rollback.md) to one that starts without a peer.
