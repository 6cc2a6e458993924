# A node on an old disk acknowledged on two disks before it had caught up

- **Found by** an independent tester (a model) under load, once, and reproduced in the simulator.
- **Symptom.** A node started on a rolled-back disk, heard from no peer for 1.5 s, and became ready. After its links had opened, it acknowledged a write as `applied` and `replicated` under a closed version whose seal had ended. The write was rejected.
  `min_copies: 2`, the protection that [bug-expiry-after-disk-rollback.md](bug-expiry-after-disk-rollback.md) names, did not help.
- **Cause.** Only peers that were heard during the start counted for the catch-up.
- **Fix.** Until a node has once had the commits of a serving peer, it is not ready while one serves.
- **Cost.** A node that started alone sends its clients to its peers for as long as it copies their commits. It does not wait for their tentative writes.
- **Why the checks missed it.** The tests started the node with a peer, or healed it only after the write.
- **Test.** `ScheduledCallTest.nodeWithAnOldDiskThatReachesAPeerLateCatchesUpBeforeItAcknowledgesOnTwoDisks`.
