# A stock record with a key of 505 to 512 bytes cannot be imported or deleted

This bug is open. Release 0.3.0 does not have it.

- **Found by** an independent tester (a model) of the fixes for stock deletions.
- **Symptom.** `put_records` gets `evaluation_error`, and nothing changes.
- **Cause.** The key of the deletion's marker is 8 bytes longer, and exceeds the limit of 512.
- **Why it is open.** No fix has been tried yet. `stock_rule` could omit the marker for a SKU of over 128 bytes, which no procedure takes.
- **Test.** `CountTest.stockRecordWithTheLongestKeyCanBeImported`, an expected failure.
