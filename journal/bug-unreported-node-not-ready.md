# A node that missed a recovery is not ready while its site is cut

This bug is open.

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** It starts after its peers have followed the restored history, and answers `not_ready` until it reaches the leader. It becomes ready if its peers stop, so the site stays writable.
- **Cause.** Following would replace the verdicts that its report needs, and until then it cannot catch up from its peers.
- **Why it is open.** Two fixes were built and run in the simulator. Both made the node ready, and both were worse than the scanners' failover to its peers:
  1. *Become ready in the lost history.* The node showed 150 units while its peers showed 0, and predicted that a reservation would apply. After the heal, that one committed, and the site's earlier reservation was rejected.
  2. *Let a peer release it.* A committed receipt that only this node held was lost for good.

  A third would store the report before the node follows. Its peers would then have to delay their uploads until it has delivered that, also if it fails again. That was not tried.
- **Test.** `RecoveryOrderTest.nodeThatMissedTheRecoveryServesWhileItsSiteIsCut`, which is expected to fail.
