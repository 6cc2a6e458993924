# A recovery ran another copy of a write than the one that had committed

- **Found by** simulator seeds of `RecoveryEquivalence`, such as 17 and 18.
- **Symptom.** A committed count became `count_unobserved`, and stock records differed from the lost ones.
- **Cause.** A retry at a second node of one site makes a copy with its own observations. The commit group runs the copy that arrives first, and the recovery ran the one that sorts first.
- **Fix.** The group marks each later copy in its replica set's partition, and a report sorts the marked ones last. A block that is proposed again marks its own executed writes too, so the mark only breaks ties within a set.
- **Cost.** One small record for each duplicate, for 7 days.
- **Why the checks missed it.** The restore seeds compared no records with the lost ones.
- **Test.** `RecoveryEnvironmentTest.recoveryRunsTheCopyThatRanBefore`.
