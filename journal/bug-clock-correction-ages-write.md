# A correction of the device's clock made a write look old

- **Found by** an independent tester (a model).
- **Symptom.** A count that was queued before the clock moved 30 days ahead was deferred, and then rejected with `count_unobserved`.
- **Cause.** `resend_age_ms` and a signed batch's `age_ms` were differences of the wall clock, even within one process.
- **Fix.** Within a process, both come from the monotonic clock. That clock stops while a device sleeps, so an acknowledged write, which has its observations, gets the larger of the two ages. Across a restart only the wall clock exists, so a node ignores the age while it knows the write's predecessor.
- **Cost.** None in speed. A write whose only attempt was unanswered, or a signed batch, has too small an age after a week of sleep without a restart. It can then [show twice](bug-roaming-write-shown-twice.md) at another cut site, and commits once.
- **Limit.** After both a correction and a restart, a node that knows no predecessor still defers the write.
- **Tests.** `QueuedWriteTest.clockCorrectionGivesAnUnansweredWriteNoAge` and `clockThatIsSetBackHidesNoAge`, `SignedDeliveryTest.clockCorrectionGivesABatchNoAge`, and `stored-tokens.test.ts`.
