# A committed write stayed on one site disk for good

- **Found by** simulator seeds 310000415 and 310000739, at 713e5b8c.
- **Symptom.** A node had the uplink and no peer, and its writes committed. Its disk was replaced after the peers had returned. A later recovery lost those writes.
- **Cause.** A node gets no entry that has committed, and a new disk copies only what its peers hold.
- **Fix.** A node records where the writes start that it accepts alone, and copies them to the first peer that returns (`site.recovery.SingleDiskCopier`). Having each node fetch what it lacks was rejected: the third node gets its entries in batches, and may lack some at any time. The record is written once the peers' failure is detected, so a node that loses power before that still keeps its last writes alone.
- **Cost.** One scan of the retained writes since then, and a second copy of those writes.
- **Why the checks missed it.** The seeds found it: 2 of 600 with a restore.
- **Test.** `RecoveryRetentionTest.singleDiskWritesOutliveTheirDiskOnceAPeerHasReturned`.
