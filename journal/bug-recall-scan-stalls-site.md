# The test of a recall kept a slow node's CSN still for 20 s

- **Found by** the run of [905 nodes](fleet-warehouse.md#release-080). A node whose main loop got 30% of a core published no commit for 44 s.
- **Symptom.** Its thread dumps showed one rebase, with over 20 s in `FilterScan`. The recall named 600 pallets, and selected none of the node's 410,000 writes.
- **Cause.** The scan decoded every write, and loaded the input and the output of every pallet that it used. Most of those pages had spilled to disk.
- **Fix.** A recall by keys compares only keys. A write is decoded only if a procedure, a site or a revocation has changed. The writes that run again after every change now have the bit `CatalogUse.ANY`, so they need no decoding either.

| Three such recalls on 410,000 warehouse writes, in one process on a busy machine | CPU time, s | Page loads |
| --- | --- | --- |
| Before | 2.10, 2.18, 2.05 | 18,055, 17,750, 17,849 |
| No write and no row is loaded | 0.85, 0.90, 0.95 | 2,644, 110, 0 |
| Also a loop in place of a stream for each write | 0.45, 0.36, 0.37 | The same |

- **Test.** `WarehouseReplayTest.recallByKeysLoadsNeitherWritesNorRows` counts the loads. It needs the new interface, so it was not run without the fix.
- **Cost.** A write that only looked for a recalled pallet, and found none, runs again too.
- **Not changed.** The scan still visits every write and its keys. A recall by value still loads the rows. The rest of that rebase, 25,000 to 40,000 replays with page loads, is as slow as before, and the fleet has not run again.
