# Removing a site node duplicated the other nodes' retained writes

- **Found by** an independent tester (a model) of [a fix](bug-remaining-node-lacks-removed-nodes-writes.md). No release had it for a removal.
- **Symptom.** A site retained 42 MB under a quota of 56 MB. Its nodes started 33 times, or it went through a recovery, and then a node was removed. The others stored its writes again and dropped their oldest, so the next recovery lost writes and listed the nodes as incomplete.
- **Cause.** The receiver omitted only entries that the committed vector covered. That vector has only the 32 most recent origins, and no recovered write. A new disk's [copies](bug-retained-copies-multiply.md) used the same check.
- **Fix.** The receiver reads an older origin from the store. It also omits an entry of a former history, if it holds the entry in a batch whose CSN a restore has lost.
- **Cost.** One store read for each copied entry of an older origin. A recovered entry that was still in the live log at the restore is stored twice: its batch's CSN may precede its recovery, so a recovery from a backup between the two would not read it.
- **Why the checks missed it.** The tests with a tight quota had few restarts and no earlier recovery.
- **Test.** `RemovedNodeRecoveryTest.removalDoesNotDuplicateWritesOfPrunedOrigins` and `removalDoesNotDuplicateRecoveredWrites`.
