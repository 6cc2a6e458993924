# A node that had not learned of its removal looked drained

- **Found by** an independent tester (a model) of the whole system.
- **Symptom.** An admin removed two nodes of a cut site. Both showed `tentative_count` 0 and `has_uncopied_writes` false at once, and were stopped as the manual says. The third had missed 30 writes. A later recovery lacked them all, and named no node.
- **Cause.** `has_uncopied_writes` was false by default, and became true only when the node's own catalog had the removal.
- **Fix.** It is true until the copy that follows a removal has ended.
- **Cost.** The field is true at every registered node. The manual uses it only for a removal.
- **Why the checks missed it.** The simulator's operator also waits for the removal's CSN, which the manual never asked for.
- **Test.** `RemovalDuringCutTest.writesOfNodesThatAreRemovedDuringACutAreRecovered`.
