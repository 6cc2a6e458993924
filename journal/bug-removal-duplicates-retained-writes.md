# Removing a site node duplicated the other nodes' retained writes

- **Found by** an independent tester (a model) of [a fix](bug-remaining-node-lacks-removed-nodes-writes.md). No release had it for a removal.
- **Symptom.** A site retained 42 MB under a quota of 56 MB. Its nodes started 33 times, or it went through a recovery, and then a node was removed. The others stored its writes again and dropped their oldest, so the next recovery lost writes and listed the nodes as incomplete.
- **Cause.** The receiver omitted only entries that the committed vector covered. That vector has only the 32 most recent origins, and no recovered write. A new disk's [copies](bug-retained-copies-multiply.md) used the same check.
- **Fix.** Open. A change that reads older origins from the store, and omits a discarded entry that is in a batch of a former history, passed both tests and the tester's script. `RecoveryRetentionTest` has not run to its end with it.
- **Why the checks missed it.** The tests with a tight quota had few restarts and no earlier recovery.
- **Test.** `RemovedNodeRecoveryTest.removalDoesNotDuplicateWritesOfPrunedOrigins` and `removalDoesNotDuplicateRecoveredWrites`.
