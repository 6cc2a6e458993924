# Resubmission after a gap

## The problem

[Recovery from the sites](site-recovery.md) tried to rebuild the lost order from reports. It needed a staging area, held sites, CSN estimates, copies of retained writes between nodes, and records of what an admin had given up or undone. Most restore bugs in this journal lay between two of those.
With witnesses, a restore [replays the order](exact-restore.md), so a gap is the rare case. Its promise is smaller: each write that a site disk holds takes effect once, and every difference is listed. The lost CSNs only order the resubmissions.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where reports wait | Nowhere. The leader merges the nodes' streams as they arrive, and each step is idempotent, so a new leader lets the nodes offer again | Staging them in the store, which needed clean-up, a protocol for each restart, and rules for a second restore |
| Who sorts | Each node, in its scratch store | The leader, whose memory and disk would grow with the fleet |
| Who resubmits | Every node, for itself | One node for its site. A node lacks the entries that committed before they reached it |
| When an open stamp closes | Never. Each node remembers the CSN up to which it has searched its disk | Closing a range once all its stamps have arrived. Lamport timestamps are not dense, so nobody can tell |
| A write that had committed, under a repeated revocation, closing or retirement | It runs: `WriteExecutor.executeCommitted` omits those three checks | Replaying each catalog change at its lost position, which sites cannot supply |
| A lost catalog change | Nodes offer digests of their catalog. A lost change blocks the resubmissions until an admin repeats or ignores it | Only listing it. A revoked client's pending writes would commit |
| A lost retirement | It can be repeated only once the sites are served | Allowing it earlier, which would reject that site's pending writes |
| A late site | Its writes run when it arrives, and a changed verdict is listed | Holding other sites' writes for it |
| Stored commands of versions 1 to 3 | `LegacyRecovery`, which only replay reaches; see [its fixtures](legacy-recovery-fixtures.md) | Keeping their branches in `CommandPass` |

## What the simulator found

- **Steps overtook each other.** With 16 steps in flight, 10 of 30 seeds of `RecoveryEquivalence` ran writes in another order. A budget interrupts a step, which is proposed again behind its successors. An upload's successors fail their base check, but a step has no base. A group now has one step of 64 KiB in flight, which bounds its rate by the commit latency.
- **A node never submitted its open stamps.** 5 of 80 restore seeds failed. A released node offered the position of its store, which was still in the lost history, and the leader ignored that offer for good. The node now offers again when its store enters a later generation.
- **A rejected copy took its sequence.** A node that had followed searched its disk for open stamps, and found an entry that it had already resubmitted as `sequence_reused`, now without that verdict. The search now omits what the node's own resubmission covered.

## Limits

Up to release 0.7.0, order was also lost [where verdicts had expired](bug-gap-reorders-expired-writes.md). It is lost where a write's holder lacks its verdict, and between the generations of two gaps. Each verdict that changes as a result is listed, as `verdict_changed` or, if the former one is gone, as `unknown`.

## What else a write depends on

| Input | After a gap |
| --- | --- |
| Observations and predictions | They are in the write. Of its copies, the one that ran sorts first (`replication.LaterCopies`) |
| An expired verdict | The write sorts by its CSN in the `CommitOrderLog`, or else by that at which it was accepted. The exception list, `replication.UnpredictedVerdicts` or else the prediction shows whether it was rejected |
| The session's order | A write that runs after a later one is listed as a `late_write`. A session keeps every open sequence, beyond the usual 512 ranges |
| A lost write | Its sequence stays open, so any later copy finds the listing, takes the former verdict from it, and replaces it |
| Scheduled calls | A replica set keeps the writes that ran its calls, and resubmits them like its own (`replication.ScheduledRuns`). The scheduler waits for the authorization. A call that was permitted then ignores revocations and owners, and may write the partitions of its former verdict |
| A withheld rejection | It is repeated without details, and listed as `details_lost`. A later resubmission that has the details stores them in its own set's run, which readers prefer |
| Seals | Markers from before the gap do not count, so an expiry waits until every node of its set has resubmitted and followed |
| Indexes | The merge pauses while one is being built or dropped |
| Exceptions | A supervisor's write finds one by its [id](../docs/operators/exceptions.md#after-a-restore), or by any CSN that it has had |
| An earlier gap | The listings are records of the set's partition (`replication.GapListings`). A node resubmits each as one more former verdict |

Only the duplicate check makes a write take effect once. The merge is a hint, so nothing is staged, a step can run twice, and a new leader needs no state.
Until the history is authorized, the whole fleet is one merge, which waits for missing nodes as long as the admin has said. A history that looked exact gets the same merge for the nodes that wait for the confirmation. A late node waits up to 8 s, and only for its own replica set.

A raised vector covers entries that have not run. A node that holds one may not be forked at all: it lagged, and still has the entry as tentative.
So every node searches its logs whenever its set's record of open stamps has changed, and submits what it finds in the same way (`replication.OpenStamps`).
Until then its status has `has_open_stamps`, and it logs no seal marker and truncates no entry.
