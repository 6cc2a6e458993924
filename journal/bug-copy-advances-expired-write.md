# A retained copy made a recovery run an expired write too early

- **Found by** an independent tester (a model) of recoveries, on real processes, and with release 0.5.0 too. The simulator then showed it for a removed node's copy, and for a copy of a tentative write.
- **Symptom.** A node accepted a reservation alone, while the receipt that it needed was tentative. Both committed, and the peers returned. After the reservation's verdict had expired, a recovery with no node missing rejected it.
- **Cause.** A copy has only the entries that the receiver lacks, and a report reads it before the live log. So the receiver's [estimate](bug-expired-writes-run-too-early.md) ignored the receipt, which it had in that log or not at all. The lowest estimate runs.
- **Fix.** The sender of every copy (for a returning peer, for a new disk, or of a removed node) raises each record's [CSN](bug-missed-entry-advances-expired-write.md) to the one before its verdict, or else to its own estimate (`site.replica.CopyEstimator`).
  A tentative entry has neither, so the copy first waits until the receiver's log holds it, and the receiver then omits it. A salvaged log is unchanged, since it is retained in its own order.
- **Cost.** No format changes. The sender looks up each write's verdict, and keeps a view of its store open during the copy. A copy starts up to 10 s later while the receiver lacks a part of the tail.
  The estimate can still be too low in a copy that an earlier release stored, in one that started after those 10 s, or if an entry commits while its chunk is in flight.
- **Why the checks missed it.** The seeds compare no order between sessions once verdicts have expired, and no directed test copied a write without its predecessor.
- **Tests.** In `ExpiredOrderTest`: `singleDiskWriteFollowsATentativeWriteThatItsNodeHadSeen`, `copyOfATentativeSingleDiskWriteKeepsItsOrder` and `removedNodesCopyKeepsTheOrder`.
