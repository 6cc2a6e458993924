# A recovery committed writes whose rejections had expired

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** With a backup older than 7 days, a rejected reservation took effect. A second restore also dropped the exceptions of the verdicts that the first had changed.
- **Cause.** Reports took verdicts only from the verdict runs.
- **Fix.** A report takes an expired verdict from the exception list. A write that is not on it got its predicted outcome. The cause `verdict_changed` is reported with its write, and listed again.
- **Cost.** A node holds the ids of the lost exceptions without verdicts in memory while it reports.
- **Why the checks missed it.** The restore seeds redraw short retention.
- **Test.** `RecoveryRetentionTest.rejectionsOutliveTheirVerdicts` and `changedVerdictStaysListedThroughASecondRestore`.
