# A node that missed a recovery is not ready while its site is cut

This is now a documented rule of [resubmission](resubmission.md), tested by `RecoveryOrderTest.forkedNodeOfACutSiteServesOnlyOnceItsPeersDoNot`. The rest describes release 0.6.0.

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** It starts after its peers have followed the restored history, and answers `not_ready` until it reaches the leader. It becomes ready if its peers stop, so the site stays writable.
- **Cause.** Following would replace the verdicts that its report needs, and until then it cannot catch up from its peers.
- **Why it is open.** Two fixes were built and run in the simulator. Both made the node ready, and both were worse than the scanners' failover to its peers:
  1. *Become ready in the lost history.* The node showed 150 units while its peers showed 0, and predicted that a reservation would apply. After the heal, that one committed, and the site's earlier reservation was rejected.
  2. *Let a peer release it.* A committed receipt that only this node held was lost for good.

  A third would store the report before the node follows. The leader's [delay of uploads](bug-new-write-overtakes-late-site.md) would keep the order meanwhile. But the node would need a second copy of up to `site.retained_write_bytes`, the leader could no longer take a following node for one that has reported, and after another restore the node would owe two reports, of which the protocol has one. A mistake in any of these loses committed writes, while the bug costs one of a site's three nodes. It was not built.
- **Test.** `RecoveryOrderTest.nodeThatMissedTheRecoveryServesWhileItsSiteIsCut`, which is expected to fail.
