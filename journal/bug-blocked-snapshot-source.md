# A snapshot's source whose disk blocked stopped the verdicts of healthy nodes

- **Found by** an independent tester (a model) of peer sites.
- **Symptom.** The receivers stayed in `receiving_snapshot` until the source's disk was unblocked, although headquarters and another peer were in reach.
- **Cause.** The source's status messages kept the link open, its timeout is off during a scan, and a receiver ignores all other offers.
- **Fix.** A receiver leaves a peer that reports a stalled disk, and ignores that peer's offers. It keeps its staged chunks. A timeout in the receiver would have had to guess how long a scan may take; the source already measures that.
- **Cost.** A node also reports a stall while it installs a large snapshot. A peer that is then still taking relayed chunks from it continues from another source.
- **Why the checks missed it.** The simulator's blocked disk blocks only syncs, so a source went on scanning. The test also delays the node's background tasks.
- **Test.** `SiteSnapshotFaultTest.receiverLeavesASourceWhoseDiskBlocks`.

## The same at a commit node

An independent tester (a model) of the core then blocked only the reads of a member that was sending a snapshot. The member stayed ready, since Raft and execution went on, and the site waited until the block ended.
Every sender now ends its round once none of its node's scans has finished for `snapshot.idle_timeout_millis`, and the site moves to the next member. Waiting behind other scans, or for the rate limit, does not count.
`SnapshotTransferTest.senderWhoseScansBlockEndsTheRound` shows it.
