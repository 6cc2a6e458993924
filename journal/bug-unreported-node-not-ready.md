# A node that missed a recovery is not ready while its site is cut

This bug is open.

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** It starts after its peers have followed the restored history, and answers `not_ready` until it reaches the leader. It becomes ready if its peers stop, so the site stays writable.
- **Cause.** Following would replace the verdicts that its report needs, and until then it cannot catch up from its peers.
- **Why it is open.** Serving the lost history beside its peers would give scanners stale reads and `single_disk` acknowledgements, which is worse than their failover. A fix must store the report before the node follows, and deliver it later without the newer writes overtaking it. That was not tried.
- **Test.** `RecoveryOrderTest.nodeThatMissedTheRecoveryServesWhileItsSiteIsCut`, which is expected to fail.
