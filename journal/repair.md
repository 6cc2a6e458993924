# Repair and digests

**A marker, not an in-place repair.** Damage surfaces on any thread, in the middle of any operation. Stopping is the one path that is already
safe there, so the node only records why it stopped, and the next start reuses the path of an empty disk.

**The old tentative log is imported, not reopened.** It has dropped its committed entries, and the snapshot may come from a peer that is
behind them. Reopening it would put writes in the view without their predecessors. The import therefore waits for a linearizable CSN. It ends at
the first unreadable record, because a version vector that skipped an entry would claim to cover it.

**Commit nodes stop.** An automatic wipe would turn a common cause of damage into several empty disks at once, beyond the restart rule's bound.

**Digests without a common checkpoint.** Frames end at different CSNs for each subscriber, so two replicas rarely hold views at one CSN, and
pinning views would hold back compaction. Records carry versions, so the member instead lists the keys that changed after the requester's CSN,
and the rest must match. One differing member could be the faulty one, and would make every site discard its state, so a majority must differ.
Sixty seeds with intervals down to 100 ms made 13,894 comparisons and no false mismatch; any mismatch now fails a seed.
