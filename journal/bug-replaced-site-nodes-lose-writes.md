# Replacing a site's nodes by new names lost their writes in a later recovery

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** An admin added three nodes to a site, and removed the old three before the new ones had copied their retained writes. `has_uncopied_writes` became false. A later recovery lacked 30 of 31 committed units, and named no missing or incomplete node.
- **Cause.** A new node copies only from its current peers, so a removal ended the copy. A removed node sent only its [recent writes](bug-removed-node-keeps-only-copy.md).
- **Fix.** A node remembers whose writes it has copied. A removed node first asks, and sends all of its retained writes to two nodes that lack them. A receiver takes one such copy at a time, since an interrupted one repeats its batch.
- **Cost.** One more message on a recovery link. The copies overlap and count against the receivers' quotas, also those of a node that joined after them. A removed node can send only to nodes in its machine's topology file, so the manual now says to add before removing.
- **Why the checks missed it.** The seeds remove one node, whose peers are as old as it is.
- **Test.** `RemovedNodeRecoveryTest.writesOutliveTheReplacementOfEveryNode`.
