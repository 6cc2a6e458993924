# A retry that its node deferred released a later reservation

- **Found by** an independent tester (a model) of the freight fixes. It is a gap of [the fix for later holdings](bug-retry-acts-on-later-holding.md).
- **Symptom.** A release of SO-1 was rejected. The supervisor used the id for an order with a line in a partition that the site does not hold, and then retried the release. It freed that order.
- **Cause.** A deferred write may act on any holding of its own principal, since its node's view may lack it. That also applied to a deferred retry, whose principal is not the one that observed.
- **Fix.** The pack makes no such allowance if `is_retry()`, a new built-in function. Stored programs lack it, so stored commands run unchanged.
- **Rejected.** The endpoint first refused a retry whose arguments name a partition that the site does not hold. It cannot foresee every deferral, and it refused harmless retries. Making `is_observed()` true for a retry would hide a deferred stock change from counts.
- **Cost.** The function is part of program format 4. Register the pack again.
- **Why the checks missed it.** No test deferred the retry itself.
- **Test.** `RetryTest.deferredRetrySparesALaterHoldingOfItsSupervisor`.
