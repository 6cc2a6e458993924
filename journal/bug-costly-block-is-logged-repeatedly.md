# A block of costly writes was logged again after each step budget

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** An upload of 1,000 costly calls had 165 KB, and added 30 MB to the Raft log, the witnesses' logs and the write log. That shortened the history which the logs retain.
- **Cause.** A command stops after 1,000,000 excess steps (`StepBudget`). `Proposer` then proposed the whole block again, and the executed writes of its interrupted entry ran again as duplicates. A batch at headquarters was repeated likewise.
- **Fix.** A section's result says how many writes it reached. The leader encodes the rest in parts of about that size (`WriteRange`), and splits the upload's later blocks before their first proposal.
  A part may end inside an entry, which then does not advance its origin, just like an interrupted one. A new leader gets the whole block again, and its executed writes are duplicates as before.
  A batch is proposed whole once more at the end, for its results. After a refusal it is no longer split, since later writes may depend on that.
- **Rejected.** A command that continues an earlier one's block needs that block in the replicated state, and in every replay of the write log.
- **Result.** The same upload adds 339 KB to the Raft log.
- **Still open.** The leader learns a cost only from an execution. So the blocks that are in flight at the first interruption are logged twice, and a batch three times.
  A batch with a refusal is logged again after each budget: one refused write before 60 costly calls made 1,220 proposed writes. Its parts would have to carry the refused sessions, which needs a change of the command format.
- **Tests.** `CostlyBacklogTest`, and `CostlyBatchTest.blockOfCostlyWritesIsLoggedOnce`. The first has an expected failure for each of the three open cases.
- **Cost.** Command version 5, with `Block.has_partial_entry`. Until the upgrade is finalized, blocks are repeated whole. A part has no hint, and the leader decodes a split block on its main loop.
