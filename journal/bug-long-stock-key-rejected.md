# A stock record with a key of 505 to 512 bytes could not be imported or deleted

- **Found by** an independent tester (a model) of the fixes for stock deletions. It was a regression of release 0.4.0.
- **Symptom.** `put_records` got `evaluation_error`, and nothing changed.
- **Cause.** The key of the deletion's marker was 8 bytes longer, and exceeded the limit of 512.
- **Fix.** The marker of a SKU of over 124 characters has the prefix `stock~`, which is as long as `stock/`. A shorter SKU has at most 496 bytes.
- **Rejected.** Omitting the marker of a SKU of over 128 bytes breaks the [invariant](bug-deletion-of-absent-stock-supersedes-count.md) for imports, and an expression counts characters, not bytes. One short prefix for all would orphan the stored markers.
- **Cost.** The procedures that change stock have new versions. They do not read a marker that release 0.4.0 left for a SKU of over 124 characters, which matters only to writes that are pending at the registration.
- **Why the checks missed it.** No test had a long SKU.
- **Tests.** `CountTest.stockRecordWithTheLongestKeyCanBeImported`, and `StockMarkerTest` with SKUs on both sides of each limit.
