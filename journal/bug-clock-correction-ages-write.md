# A correction of the device's clock made a write look old

- **Found by** an independent tester (a model).
- **Symptom.** A count that was queued before the clock moved 30 days ahead was deferred, and then rejected with `count_unobserved`.
- **Cause.** `resend_age_ms` and a signed batch's `age_ms` are differences of the wall clock, and a node took no observations of a write that it deferred for its age.
- **Fix.** [The node's](bug-resend-age-rejects-count.md): it ignores the age while it knows the write's predecessor, and a deferred write observes its view. The clients send the larger of the wall clock's and the monotonic clock's ages, so a clock that is set back hides none.
- **Wrong first fix.** The clients used only the monotonic clock within a process, which [showed a write twice](bug-sleep-hides-resend-age.md).
- **Cost.** None.
- **Limit.** After a correction of over a week, a node that knows no predecessor still defers a write that may have been sent before. It commits, but its worker's reads at a cut site wait for that.
- **Tests.** `DelayedScanTest`, and `QueuedWriteTest.clockCorrectionGivesAnUnsentWriteNoAge` and `clockThatIsSetBackHidesNoAge`.
