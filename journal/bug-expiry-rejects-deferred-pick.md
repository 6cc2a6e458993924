# An expiry rejected a pick that a cut site had deferred

**Found by** an independent tester (a model) of the freight rules.

**How it showed.** A cut site acknowledged a pick before `expires_at` as `deferred`, because it did not hold the partition or lagged behind the session. After the heal the pick was rejected with `reservation_expired`, and the picked units returned to stock.

**Cause.** A write without observations evaluates them at commit, where `pick_stock` saw `expiring` and took it for what its site had seen.

**Fix.** The observation reports the mark only when the accepting node evaluates it. That is safe: the release waits for the seal, which the pick precedes.

**Cost.** A site that does not hold the partition can pick an expiring reservation until it is released.

**Why the checks missed it.** `ExpiringHolds` protects only picks that were acknowledged as applied.

**Tests.** `DeferredObservationTest.deferredPickCommitsAfterTheExpiryTime` and `pickInAPartitionThatTheSiteDoesNotHoldCommitsAfterTheExpiryTime`.
