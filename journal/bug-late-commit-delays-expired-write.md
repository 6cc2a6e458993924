# A recovery ran an expired write after another site's write that had seen it

An exact restore keeps this order. After a gap, [resubmission](resubmission.md) does not promise it, and lists each affected write. The rest describes release 0.6.0.

- **Found by** an independent tester (a model) of recoveries, on real processes: 3 of 3 runs, and with release 0.4.0 too.
- **Symptom.** Node c returned with a backlog and an upload of 32 kbit/s. Meanwhile its peer committed a reservation of 6 of 10 units, and another site saw that and got 4. The rest of the backlog committed later.
  The reservations' verdicts expired. After a restore and a recovery with no node missing, the second reservation took 10, and the first got `insufficient_stock`.
- **Cause.** A build that logged each [estimate](bug-expired-writes-run-too-early.md) showed it. The reservation had committed at CSN 133, and all three nodes estimated 139, the CSN of the backlog's last write.
  That is harmless at node c, since the lowest estimate runs. But c had copied its single-disk writes to both peers, and a report reads such a copy before the live log. So even the accepting node took the backlog for writes that it had seen.
- **Fix.** A copied entry bounds no write of the node's own log, unless a copy has entries of that write's origin. Such an origin is another node's, whose estimates must not fall below the accepting node's.
  A copy is recognised by its log position, so stored data needs no change.
- **Cost.** A report keeps a second map of up to 65,536 stamps.
- **Still open.** The estimate is too high if the accepting node's disk is replaced, and each remaining log has the backlog before the write. A review (by a model) reproduced that in the simulator, with two new disks that copied the log of the node with the backlog: a committed reservation was rejected. By the code, it also holds for a node that accepted writes while it copied a peer's log to its new disk. No fix of this case was tried.
- **Why the checks missed it.** The seeds compare no order between sessions once verdicts have expired. In the directed attempts only one peer got the copy, so the other's estimate ran.
- **Test.** `ExpiredOrderTest.lateCommitOfAPeerKeepsTheOrderOfTwoSites`, `CsnEstimatesTest`. `ExpiredOrderTest.lateCommitOfAPeerKeepsTheOrderAfterTheOtherNodesRestart` is expected to fail with new disks.
