# Replacing a site's nodes by new names lost their writes in a later recovery

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** An admin added three nodes to a site, and removed the old three before the new ones had copied their retained writes. `has_uncopied_writes` became false. A later recovery lacked 30 of 31 committed units, and named no missing or incomplete node.
- **Cause.** A new node copies only from its current peers, so a removal ended the copy. A removed node sent only its [recent writes](bug-removed-node-keeps-only-copy.md).
- **Fix.** A removed node sends all of its retained writes to two nodes, each of which takes one such copy at a time. The first fix sent them only to nodes that had never copied them, which [did not suffice](bug-remaining-node-lacks-removed-nodes-writes.md).
- **Cost.** One more message on a recovery link. A removed node can send only to nodes in its machine's topology file, so [new nodes must be added first](bug-replaced-nodes-never-drain.md).
- **A needless entry in `incomplete_nodes`.** A later tester removed a node with a quota of 0. Its three receivers were listed, although two held every write. A receiver cannot tell whether it had missed what the sender dropped, so it takes over the sender's dropped CSN. Without that, `RemovedNodeRecoveryTest.remainingNodeIsListedForWritesThatRemovedNodesDropped` recovers 97 of 400 receipts and lists no node. The behaviour stays, and the manual now states it.
- **Why the checks missed it.** The seeds remove one node, whose peers are as old as it is.
- **Test.** `RemovedNodeRecoveryTest.writesOutliveTheReplacementOfEveryNode`.
