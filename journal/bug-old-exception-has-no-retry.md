# Exceptions of release 0.1.0, and deferred changes of holdings, had no retry

- **Found by** the upgrade under load from 0.1.0, and a review (by a model) of the promises. Both are regressions of [the fix for later holdings](bug-retry-acts-on-later-holding.md).
- **Symptom.** Once the new freight pack was registered, a rejected `reserve_stock` of 0.1.0 got 409, "its arguments refer to an earlier state". So did a deferred pick whose node had seen its reservation.
  From reading, and then in a test: the retry of a stock change in a partition that its site does not hold crossed a later count unlisted.
- **Cause.** A retry needs its original's observations. It was refused if the original's version had fewer, and a deferral was taken for a lack of them. If only the node had stored none, the retry observed anew.
- **Fix.** A procedure with `observe_when_deferred` accepts the observations of any older view, so `RetryObservations` takes missing values from the empty one. A stock change has then seen no count, which is exact for 0.1.0.
  The pack refuses `unobserved` in place of `deferred`, and so only a write that saw no holding. A move without `holder` needs none.
- **Rejected.** Observing anew, as 0.3.0 did, crosses a count unlisted. Giving a pick of 0.1.0 the holding id 0 lets it take any later reservation that 0.1.0 made.
- **What has no retry, and why.** A pick, release, cancellation or other change of a holding that did not record which one it meant. Take a pick of SO-1 that got `unknown_reservation`, and an SO-1 that exists now.
  In one history that reservation is the intended one, and was committed late. In another the id was used again for other goods. The write, its verdict and the record are the same bytes in both, so any rule that runs the first also runs the second.
  Only the supervisor can tell, and says so with a new write. The list's order could identify some reservations that a retry has made; that partial rule was not built.
- **Cost.** Register the pack again. The retry of a stock change without observations is listed as `concurrent_count` after any count, also an earlier one.
- **Why the checks missed it.** The upgrade ran from 0.1.0 only after the release, and a test asserted the refusal.
- **Tests.** `UpgradeTest.oldStockChangeIsRetriedAndListedOnlyAfterACount`, `oldMoveWithoutAHolderIsRetried` and `oldChangeOfAHoldingHasNoRetry`, and `RetryTest`.
