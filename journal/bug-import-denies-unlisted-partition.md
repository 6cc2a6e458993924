# `put_records` denies a partition that only its records make known

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** `put_records` answers 400 "does not exist" for a partition that has records, but that no site holds. Procedures accept the same partition. `allow_unknown_partition` avoids it.
- **Cause.** `PutRecords.checkArguments` asks only the catalog. `Transaction.hasPartition` also looks for a record.
- **Open.** The check has no reader. It must move into the execution, behind a new write feature.
- **Test.** `UnlistedPartitionTest`, expected to fail.
