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

## The steps of a repair

Checksums keep damaged data from being returned. A node that meets some, or cannot read a file, writes the file `damaged` in its data directory, logs the reason and
exits with status 1.

**A site node repairs itself** at its next start, or at once if it finds the damage while it opens its files. It deletes its committed state,
renames its tentative log to `salvage-N`, and starts as with an empty disk, so it needs a peer to become ready. Once it has also caught up with
the commit group, it imports the old log up to the first unreadable record, retains its committed writes, and deletes it. Writes behind that record come from a peer or a
client's outbox. `site_repairs` counts repairs. With four imports pending, a node that is damaged again refuses to start.

**A commit node repairs itself** at its next start, and `commit_repairs` counts that. It replaces only the damaged part:

| Damage | Repair |
| --- | --- |
| The store, or a digest mismatch | The store is renamed to `state.damaged-N`, and rebuilt from the Raft log or from another member's checkpoint. The member keeps its log and votes, so it still counts towards a majority and is not an empty disk. |
| The feed log | It is deleted. Sites that are behind get a snapshot. |
| The Raft log | It is renamed to `raft/log.damaged`, and the member admits no other until it has caught up. |
| `raft/metadata` | The store and the log are set aside, and the member joins as with an empty disk. |

A damaged store is deleted once the member is ready again. If the disk has no room for both stores, it is deleted earlier, once a majority of the group
reports a state as new as its replacement. With three rebuilds unfinished, a node that is damaged again
refuses to start. A checkpoint is [verified](../docs/internals/consensus.md#catching-up) before it is installed, so damage does not spread to its receiver.

**Digests** find what checksums cannot, such as a bug or bad memory. About every `digest.interval_millis`, each node compares the next
`digest.range_bytes` of its records with a commit node, leaving out the keys that have changed since its own CSN. A node
compares more often if a pass over its records would take more than a week, up to 50 times a second; 2 TB needs 6 to 7. A difference is logged and
counted in `digest_mismatches`, and the other members are asked. A node that differs from a majority of the group stops as damaged.

Detection is not immediate. At the defaults a node covers 1.4 GiB a day, each partition takes at least one comparison, and a restart resumes
at a random partition. A site without an uplink compares nothing. Commit nodes compare every partition.
A diverged node [copies only from a source that agrees with the group](bug-repair-copies-diverged-peer.md) on the range that differed.
