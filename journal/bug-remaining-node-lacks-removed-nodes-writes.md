# Removing site nodes lost the writes that the remaining node had missed

- **Found by** an independent tester (a model) of [a fix](bug-replaced-site-nodes-lose-writes.md).
- **Symptom.** Node c was stopped while 30 receipts committed at a and b. Later an admin replaced or removed a and b, and waited for `has_uncopied_writes`. A recovery lacked all 30, and named no missing or incomplete node.
- **Cause.** A removed node sent its older writes only to a node that had never copied them. Node c had copied them at the site's founding, and no node knows which entries it has missed.
- **Fix.** A removed node always sends all of its retained writes, to two nodes. The receiver first reads its own logs, and stores only the entries that it lacks, so the copy does not use up its quota.
- **Cost.** A removal sends the retained writes twice within the site, and each receiver reads its own once. An interrupted copy starts again. If the site keeps two or more nodes, `has_uncopied_writes` stays true until two of them have run.
- **Why the checks missed it.** The seeds remove one node, and the directed test replaced all three.
- **Test.** `RemovedNodeRecoveryTest.writesThatTheRemainingNodeMissedAreRecovered`.
