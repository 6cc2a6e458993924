# Repair and digests

**A marker, not an in-place repair.** Damage surfaces on any thread, in the middle of any operation. Stopping is the one path that is already
safe there, so the node only records why it stopped, and the next start reuses the path of an empty disk.

**The old tentative log is imported, not reopened.** It has dropped its committed entries, and the snapshot may come from a peer that is
behind them. Reopening it would put writes in the view without their predecessors. The import therefore waits for a linearizable CSN. It ends at
the first unreadable record, because a version vector that skipped an entry would claim to cover it.

**A commit node replaces its state, and keeps its log.** At first a damaged member refused to start, because an automatic wipe would turn a
common cause of damage into several empty disks at once, beyond the restart rule's bound. Two ways out were considered:

- *Wipe once the other four report that they are ready.* Two members can never both get that answer, so it is safe. But two damaged members
  would wait for each other for ever, and the member would be missing from the majority for the whole download.
- *Discard only the state.* Raft's safety rests on the log and the votes, and the state is derived from them. This was built. Any number of
  members can do it at once (`RebuildTest` does it on four), and the member acknowledges entries throughout. It must not lead, since it cannot
  execute. No new durable flag is needed: a state that ends before the log starts means "fetch".

A damaged Raft log is still an old disk. A member that knows so (`log_lost`) now ignores the reports of another that does, so two damaged
logs cannot admit each other past the only intact copy. Healthy members still take those reports, so it costs nothing with one bad disk.

**Checkpoints are verified by the receiver.** A checksum that the sender computes covers damage only from then on, so the receiver checks
RocksDB's block checksums. Doing that once at the end would read 2 TB again, so each file is verified as it completes, from the page cache.
That is not enough by itself. `RocksCheckpointsTest` flips bits throughout a table file, and two offsets of an ingested file passed
`SstFileReader.verifyChecksum` and failed only when the store was opened. A damaged end of the manifest opens as an older state, and nothing
had compared its applied index with the announced one. So the receiver also opens the checkpoint read-only and compares the index.

**Digests without a common checkpoint.** Frames end at different CSNs for each subscriber, so two replicas rarely hold views at one CSN, and
pinning views would hold back compaction. Records carry versions, so the member instead lists the keys that changed after the requester's CSN,
and the rest must match. One differing member could be the faulty one, and would make every site discard its state, so a majority must differ.
Sixty seeds with intervals down to 100 ms made 13,894 comparisons and no false mismatch; any mismatch now fails a seed.
