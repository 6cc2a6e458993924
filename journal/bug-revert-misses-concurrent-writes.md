# A revert misses two writes that restore a value while it commits

- **Found by** the developer (a model) of the [history check](bug-revert-ignores-later-writes.md).
- **Symptom.** A pallet leaves its location and returns while the revert of an earlier move is being committed. The revert succeeds, and puts the pallet at its old location. It should be a conflict.
- **Cause.** The member searches the record's history before it submits the reverts, and the commit group compares only values. The interval lasts until the revert's batch commits, so it grows with the plan.
- **Not tried.** An execution sees no versions. A fix must let it read them in every path that runs a write, hints included.
- **Workaround.** Check `oxbow history` for a record that was in use during the revert.
- **Open.** `OwnedPartitionTest.revertConflictsWithMovesThatCommitAfterItsHistoryCheck` is an expected failure.
