# A stale topology file kept `oxbow machine` from starting any node

- **Found by** an independent tester (a model) of the fleet tools.
- **Symptom.** The fleet's first file, which has no revision, reached a machine for three seconds. It brought back a removed node whose key had been deleted, and the next start of the supervisor failed.
- **Cause.** A file without a revision may add nodes, and the supervisor could not tell a new node from a removed one. It also refused to start if any one node lacked its key.
- **Fix.** Such a file no longer adds a node whose data the machine already holds. A node without its key waits alone; the supervisor fails only if no node has one.
- **Why the checks missed it.** The tests offered stale files that lacked nodes, never one that had more.
- **Test.** `AcceptedTopologyTest.fileWithoutARevisionDoesNotBringARemovedNodeBack`, and `FleetOperationsTest`, step `removedNodeBlocksCommandsUntilItIsRevoked`.
