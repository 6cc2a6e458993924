# A fifth site's deferred change rejected other sites' pending counts

- **Found by** a review (by a model) of the promises. It was a regression of [a fix](bug-count-behind-deferred-write.md); release 0.2.0 committed such a count.
- **Symptom.** Four sites had made deferred changes of a stock record, and a fifth did. Every site's count that had not seen that change got `count_unobserved`.
- **Cause.** The fifth entry of `deferred_writes` replaces all by `*`, which stands for every site. A count then could not tell whether its own site had made that change.
- **Fix.** That write now moves the entries to the record `defer~{sku}`, with the value of `*` that replaced them. A count finds its site's entry in either record.
  The stock record changes exactly as before, so a pending count of an earlier pack is as safe as it was. If the two values differ, an earlier pack's write has dropped entries, or the record was edited, and the count is rejected as before.
- **Rejected.** With an entry for every site in the stock record, a shared counter would exceed 192 bytes for good, and lose its cheap replay at every site.
  A key such as `deferred_stock/` needs a second form for the longest SKUs, and a key without a constant prefix would widen the `conflict_scope` of all owned records.
- **Cost.** One more record for such a SKU, with about 17 bytes for each site. At most every fourth deferred change rewrites it. A count or deferred change of such a SKU reads it.
- **Why the checks missed it.** They had at most four sites, and the checker's model accepts any verdict of a count.
- **Tests.** `CountTest.countCommitsBehindTheDeferredWriteOfAFifthSite` and `DeferredWriterTest`.
