# A second restore of the same backup loses the first recovery's report

This bug is open.

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** `recovery-report` no longer lists the writes that the first recovery changed or ran without a known verdict.
- **Cause.** The list is only on the commit group's disks, and the second restore starts from before it.
- **Why it is open.** Changed verdicts now [stay in the exception lists](bug-recovery-commits-old-rejection.md). The unknown ones would need a record at the sites for every write that was in flight. That was not tried. An archive or a later backup keeps the records of the list.
- **Test.** `RecoveryRetentionTest.reportOutlivesASecondRestore`, which is expected to fail.
