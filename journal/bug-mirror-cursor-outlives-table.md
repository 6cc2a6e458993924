# The mirror reported an emptied table as current

- **Found by** an independent tester (a model).
- **Symptom.** After `DROP TABLE oxbow_records` and a restart, the table had 1 of 21 records, and the lag was under a second. `TRUNCATE` did the same.
- **Cause.** Nothing tied a row of `oxbow_mirror` to the table that it described.
- **Fix.** The row has `storage_id`, the table's OID and file node. Every transaction compares it. If it differs, `current_at` becomes 1970, the records are copied again, and the writes continue after the last row of their table. Resetting the cursor only for a missing table would have missed a truncation, and a table that an operator created again.
- **Cost.** One more column. `VACUUM FULL`, `CLUSTER` and a restore from a dump cause one needless copy, and so does the upgrade, which also repairs a table that is already wrong.
- **What remains.** A `DELETE` or `UPDATE` of rows is not noticed.
- **Test.** `MirrorDatabaseTest.emptiedTablesAreFilledAgain`.
