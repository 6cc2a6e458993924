# A recovery lost the last writes of a removed site node

- **Found by** simulator seeds 357, 389 and 485, once the restore seeds removed site nodes.
- **Symptom.** An admin removed a node as the manual said, and stopped it once its tail was empty. A later recovery lacked the writes that the node had accepted alone, and named no missing node.
- **Cause.** A site's nodes take no entries from a removed node, which uploads them itself. `SingleDiskCopier` waited for a peer to return, and none ever does.
- **Fix.** Once its tail is empty, a removed node copies its recent and its single-disk writes to a node of its site. That takes them once it has their commits. The status shows `has_uncopied_writes` until then.
- **Not chosen.** Copying all retained writes would count against the receiver's quota, and halve the period that it can recover. [A later fix](bug-remaining-node-lacks-removed-nodes-writes.md) copies them all, and omits the duplicates.
- **Cost.** One more condition before a removed node is stopped. A site node accepts such a copy from any node with its site's identity.
- **Why the checks missed it.** No seed removed a site node, and the directed test ended with the upload.
- **Test.** `RemovedNodeRecoveryTest`.
