# A second restore of the same backup lost the first recovery's report

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** `recovery-report` no longer listed the writes that the first recovery had changed, or had run without a known verdict.
- **Cause.** The list was only on the commit group's disks.
- **Fix.** Each listed write gets a note in its replica set's partition (`replication.RecoveryNotes`). A node reports it with the write, which is then listed again.
- **Cost.** One record for each listed write, for `retention.acknowledged_verdict_millis`.
- **Why the checks missed it.** The simulator's operator saves each report before the group is lost.
- **Test.** `RecoveryRetentionTest.reportOutlivesFurtherRestores`.
