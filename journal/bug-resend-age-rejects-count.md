# A wrong resend age rejected a count, and stopped reads

- **Found by** an independent tester (a model), who corrected a device's clock by 30 days.
- **Symptom.** A queued count was answered `deferred` and rejected with `count_unobserved`. At a cut site the worker's reads failed until the heal.
- **Cause.** A node deferred every write whose `resend_age_ms` exceeded the verdicts' retention, since [its view may already include it](bug-roaming-write-shown-twice.md), and did not even take its observations. A device cannot tell a clock correction from a restart after a week, so the age can always be too large.
- **Fix.** A write commits after its predecessor, so its marks do not expire first. The node ignores the age if it still has the predecessor's verdict or mark, or runs the predecessor in its view. A write that is still deferred for its age observes the view: if the view includes an earlier copy, this one never runs.
- **Limit.** A device's first write, or its first after the verdict of its last one has expired, has no such predecessor. With an age above the retention it is deferred, and delays its session's reads at a cut site. The node cannot tell it from the copy of an expired write, so [no fix is possible](limits.md#no-fix-is-possible).
- **Tests.** `DelayedScanTest`: `ageIsIgnoredIfTheNodeKnowsThePredecessor`, `countThatIsDeferredForItsAgeCommits` and `oldWriteBehindADeferredOldWriteIsDeferredToo`.
- **Cost.** A write that is deferred for its age runs once on the view.
