# The revert of a pick rejects a count of site scope

- **Found by** an independent tester (a model), before release 0.8.0. The [fix for late counts](bug-revert-ignores-later-writes.md) caused it.
- **Symptom.** An owner counted stock after its seal for the revert of a pick, and before it saw that revert. The prediction had site scope, and the verdict was `count_superseded`. That breaks `OwnedOutcomeStands`.
- **Cause.** An announcement marked only the records that the original had changed. A pick changes only its reservation, but its inverse also writes `undo~SKU`, which a count observes.
- **Fix.** The planner already runs that inverse to collect its observations. It now also marks the owned records that this run writes, and waits for their owner's seal.
- **Cost.** Such a count has fleet scope while the revert waits. The revert of a shared order with a line in an owned partition needs that owner's seal.
- **Test.** `OwnedPartitionTest.countHasFleetScopeWhileTheRevertOfAPickIsAnnounced`.
