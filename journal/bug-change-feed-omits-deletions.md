# The changes after CSN 0 omitted deletions

- **Found by** an independent tester (a model) of the whole system under load.
- **Symptom.** A page from CSN 0, applied to a copy from within its range, left a deleted record in the copy.
- **Cause.** A cursor of 0 was exempt from the tombstone horizon, on the assumption that its copy is empty.
- **Fix.** It gets 410 `expired` like any other cursor behind the horizon. Every site node starts from a snapshot, which put its horizon at that snapshot's CSN, so a chunk now names the last deletion that it omits, and the horizon is exact.
- **Cost.** A consumer that starts at 0 must scan first once a node has dropped a tombstone, as it already had to for a large partition. `SnapshotChunk` has one more field.
- **Why the checks missed it.** `ChangeFeedConsumer` emptied its copy before it started again from 0. It now also applies such pages to the copy that it has.
- **Test.** `ChangeFeedTest`.
