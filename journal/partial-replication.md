# Partial replication by effects

**Problem.** In Bayou every replica holds everything and executes every committed write. Here that is 2 TB on each of 900 small machines, and
48,000,000 executions on each after a storm.

**Options.** These were reasoned about, not built.

| Option | Why not |
| --- | --- |
| Send committed writes, execute at the site | A write may read a partition that the site lacks, so the site cannot execute it. |
| One commit order per partition | A write across partitions then needs atomic commit across orders. |
| One order, and after-images per partition | Chosen. A site applies bytes, and one encoding serves all subscribers. |

The price is a downlink that carries values as well as verdicts, and that sites with different subscriptions cannot gossip.

**Bookkeeping as records.** The first sketch gave frames separate fields for verdicts and the committed vector, and snapshots a further
exchange for the verdicts of writes in flight at the cut. Storing them as records of a partition that only the replica set holds removed all
three: whatever moves records atomically moves them too. Exceptions came free the same way, and are the same on all three nodes.

**The sender names the partitions.** A site does not read its subscription from the catalog. The feed refuses a position whose partitions
differ and offers a snapshot, so the first start, a changed subscription and a truncated log share one path, which every start exercises.
