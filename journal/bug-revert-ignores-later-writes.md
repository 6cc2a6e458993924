# A revert ignores counts and later writes

- **Found by** an independent tester (a model), on release 0.7.0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The revert of a pick after a count creates units | A pick changes no stock record, so nothing compared the count | An inverse's `observe` runs on the state before the write, and `pick_inverse` compares the count's id |
| A revert and a late count correct one mistake twice | The count took the revert for a movement of goods | A revert stores `undo~SKU`, which a count and an import observe |
| The revert of a move ignores later moves that ended at the same location | Only values were compared | `LaterChanges` searches the record's history, when the plan is built and again when a seal has ended |
| A repeated `revert --after` takes back good writes | Each run chose up to the latest CSN | A run's session names its interval, and a repetition finds it in the replay |
| A chosen revert is skipped with status 0 | It counted as bookkeeping | It is refused, unless the write that it reverted is chosen too |
| A restored `1e-07` reads `1E-7`, so the next revert conflicts | The image was decoded and encoded again | Its bytes are copied, once the upgrade is finalized |
| The first change of a pallet that arrived before its title cannot be reverted | The rules let no import create a provisional pallet or a title | They let a revert restore both together |

- **Not chosen: a new `count_id` for a revert.** Every concurrent receipt would be listed, and the revert of an older write would conflict.
- **Limit.** The history is checked by the member, since an execution sees no versions. Two writes that restore a value between that check and the revert's commit [are missed](bug-revert-misses-concurrent-writes.md).
- **Cost.** A count or an imported stock record takes one more read. A count that overlaps any revert of its stock must be repeated. A run with `--after` commits one `noop`.
- **Tests.** `RevertTest`, `RevertCommandTest`, `OwnedPartitionTest.revertConflictsWithMovesThatCommitWhileItWaits` and `PhysicalGoodsTest`.
