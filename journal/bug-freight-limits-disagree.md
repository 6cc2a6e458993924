# Freight procedures accepted what a later step could not finish

**Found by** an independent tester (a model) of the freight rules.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A receipt through the wrong transit partition could not be corrected | `receive_pallet` replaced only a receipt of the same one | It withdraws the old receipt from that receipt's own transit partition | `HandoverTest.receiptReplacesOneThroughAnotherTransitPartition` |
| An imported pallet `"P1 "` could be shipped but never received | Only the receipt required a canonical id | The shipment does too. `move_pallet` still takes any id | `HandoverTest.palletThatCannotBeReceivedCannotBeShipped` |
| `book_next_slot` gave `limit_exceeded` across midnight with 600 listed docks | Two day records for each dock exceed a write's 1,024 records | `set_docks` listed at most 500, until [a search could read 1,000](bug-docks-exceed-write-limits.md) | `SearchTest.everyDockListCanBeSearchedAcrossMidnight` |

A search that stops at the first free dock would still fail on a busy night.

**Why the checks missed it.** The workloads use one transit partition, generated ids and a few docks, and the checker's model had copied the first rule.
