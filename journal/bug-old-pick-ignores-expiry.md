# A pick through an old version ignored the expiry

**Found by** a review of the journal's own list of limits.

**How it showed.** While `pick_stock` of release 0.1.0 was kept open, a node that had seen `expiring` still acknowledged a pick as applied. The seal did not wait for it, so the expiry could reject it.

**Cause.** That version does not know the mark, and `reservation_rule` did not make up for it.

**Fix.** The rule rejects such a pick with `reservation_expired` while the accepting node predicts it. Rules cannot observe, so it uses its new parameter `predicted`: a pick that was acknowledged as applied or deferred still runs.

**Cost.** None.

**Why the checks missed it.** No workload pins a freight version.

**Test.** `UpgradeTest.oldPickIsRejectedOnlyIfItsNodeSawTheExpiry`.
