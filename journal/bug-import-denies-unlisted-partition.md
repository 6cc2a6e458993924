# `put_records` denied a partition that only its records make known

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** `put_records` answered 400 "does not exist" for a partition that had records, but that no site held. Procedures accepted the same partition.
- **Cause.** `PutRecords.checkArguments` asked only the catalog, since it has no reader.
- **Fix.** The check is part of the execution, and also looks for a record.
- **Cost.** Write format 6. At headquarters, a mistyped partition now gets a rejection with `invalid`, as in any procedure, and not a 400. `oxbow import` still refuses a partition of no site before it sends anything, unless it has `--allow-unknown-partition`.
- **Test.** `UnlistedPartitionTest`.
