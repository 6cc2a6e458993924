# A block of costly writes is logged again after each step budget

**Open.** Found by an independent tester (a model), on real processes.

- **Symptom.** An upload of 1,000 costly calls had 165 KB, and added 30 MB to the Raft log, the witnesses' logs and the write log. That shortens the history which the logs retain.
- **Cause.** A command stops after 1,000,000 excess steps (`StepBudget`). `Proposer` then proposes the whole block again, with its executed entries, and each copy is logged verbatim.
- **Why it is open.** Members decode a block, and match its hints, as a whole. The fix needs a command that continues an earlier one's block, or a leader that encodes the rest anew.
- **Test.** `CostlyBatchTest.blockOfCostlyWritesIsLoggedOnce` is expected to fail. Its ten writes are logged 5.8 times.
