# A node that had missed an entry made a recovery run an expired write too early

- **Found by** a review (by a model) of the [estimates](bug-late-commit-delays-expired-write.md), and then reproduced in the simulator.
- **Symptom.** A node accepted a reservation while the receipt that it needed was tentative. A third node returned between their commits. The verdicts expired, and a recovery with no node missing rejected the reservation.
- **Cause.** No peer receives an entry that has committed, so the third node's log had only the reservation. Its [estimate](bug-expired-writes-run-too-early.md) was therefore lower than the receipt's, and the lowest estimate runs.
- **Fix.** A node logs its CSN with each entry that it receives. It takes an entry only if it has the causal past, so that CSN covers what its log lacks. The entry commits later, so the CSN is a lower bound of the estimate. One of a later generation than the write's acceptance is not used.
- **Cost.** The tentative log's record has version 2, which is 1 to 8 bytes longer. Records of version 1 are read, and keep the former estimate.
- **Why the checks missed it.** The seeds compare no order between sessions once verdicts have expired, and each node of the directed tests had all entries.
- **Test.** `ExpiredOrderTest.writeFollowsATentativeWriteThatAnotherNodeMissed`.
