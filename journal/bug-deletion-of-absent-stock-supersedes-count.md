# A site's own deletion of an absent stock record superseded its count

- **Found by** an independent tester (a model) of the fixes for stock deletions.
- **Symptom.** A cut site deleted a stock record that its view lacked, and counted 7. Headquarters received 2. The count was rejected with `count_superseded` and listed, so 2 units were available instead of 9.
- **Cause.** The predicted deletion changed nothing, so the count observed no `count_id`. At the commit the deletion found the record, and left its id.
  [Three](bug-site-deletion-loses-stock.md) [earlier](bug-deletion-of-empty-stock-drops-count.md) [bugs](bug-receipt-crosses-deletion-unlisted.md) had the same cause: the latest count depended on whether the record existed, which a prediction cannot know.
- **Invariant.** A deletion is a count of 0. A SKU's latest count is the last count, import or deletion that was not superseded, whether or not a record existed before or after it.
- **Fix.** The deletion of an absent record leaves the marker too. If it is superseded, it does nothing and is not rejected, as before: two sites can delete one record, and the first deletion stays the latest count.
- **Cost.** One marker for each such deletion. It supersedes other sites' pending counts of that SKU, as any count does.
- **Why the checks missed it.** Each test was one chosen crossing.
- **Tests.** `CountTest.ownDeletionOfAnAbsentRecordDoesNotSupersedeACount`. `StockMarkerTest` compares random writes of two cut sites and headquarters with a model that has no marker.
