# A repaired site node stored its retained writes twice

- **Found by** an independent tester (a model) of the clients' histories.
- **Symptom.** A site retained 42 MB under a quota of 56 MB. After each node had repaired a damaged store, a recovery brought back 343 of 420 writes, and listed the nodes as incomplete.
- **Cause.** A repair keeps the retained writes, but the node then copied all of its peers', like one with an empty disk. Only the receiver of [a removed node's copy](bug-removal-duplicates-retained-writes.md) read its own entries first.
- **Fix.** A node reads its own entries before its first copy since it started. That also ends the duplicates after a restart between two sources.
- **Cost.** One read of the node's retained writes. A recovered write is still stored once for each peer that sends it with its live log.
- **Why the checks missed it.** No test repaired a node under a tight quota.
- **Test.** `RetainedWriteCoverageTest.repairedNodesKeepEveryWriteThatFitsTheQuota`.
