# A wrong resend age rejected a count, and stopped reads

- **Found by** an independent tester (a model), who corrected a device's clock by 30 days.
- **Symptom.** A queued count was answered `deferred` and rejected with `count_unobserved`. At a cut site the worker's reads failed until the heal.
- **Cause.** A node deferred every write whose `resend_age_ms` exceeded the verdicts' retention, since [its view may already include it](bug-roaming-write-shown-twice.md), and did not even take its observations. A device cannot tell a clock correction from a restart after a week, so the age can always be too large.
- **Fix.** A write commits after its predecessor, so its marks do not expire first. The node ignores the age if it still has the predecessor's verdict or mark, or runs the predecessor in its view. A write that is still deferred for its age observes the view: if the view includes an earlier copy, this one never runs.
- **Limit.** A device's first write, or its first after the verdict of its last one has expired, has no such predecessor. With an age above the retention it is deferred, and delays its session's reads at a cut site. The node cannot tell it from the copy of an expired write, so a fix needs new evidence. These were considered, and none was built:

  | Evidence | Why not |
  | --- | --- |
  | The proven time of the first acknowledgement | An unanswered copy can have committed a week before it, and a queued write has none |
  | The last node's clock that the device saw before the submission | A cut node's clock can be wrong too. Too small an age shows a write twice, which is worse than a delayed read |
  | The bearer token's time of issue | It helps only in the first week of a token's 90 days |
  | The CSN that the device had seen at the submission | It is sound, since every copy commits after it. It needs a field in each write of both outboxes and in the API, and a record of the CSN through which marks have expired. It does not help a device that was offline for the week |

- **Still open.** An independent reader (a model) agrees only for [the write's own records, after a week offline](limits.md#no-fix-is-possible). A read of a record that the deferred writes cannot change has one right answer, and the expected failure reads such a record. The last row above would fix a corrected clock. It adds a field to a write, as other fixes have, and is no feature.
- **Tests.** `DelayedScanTest`: `ageIsIgnoredIfTheNodeKnowsThePredecessor`, `countThatIsDeferredForItsAgeCommits` and `oldWriteBehindADeferredOldWriteIsDeferredToo`. `firstWriteWithAWrongAgeDelaysNoRead` is expected to fail.
- **Cost.** A write that is deferred for its age runs once on the view.
