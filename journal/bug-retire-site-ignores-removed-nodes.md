# `retire-site` discarded the writes of removed nodes

- **Found by** an independent tester (a model) of the fleet tools.
- **Symptom.** Two cut nodes acknowledged a write as `replicated`, and were removed from the topology. `retire-site`, without `--discard-tentative-writes`, succeeded, and the write never committed.
- **Cause.** The command asked only the site's current nodes. A removed node still uploads its writes, but the topology no longer has its address.
- **Fix.** The command is refused while a removed node's principal is not revoked. The revocation is the last step of a removal, and ends the node's uploads, so a retirement after it discards nothing.
- **Rejected.** A last marker from the removed node would prove that it is drained. But most nodes are removed because they are dead, so the operator's word is needed anyway.
- **Cost.** A node that was removed earlier, and revoked only by its certificate's id, must be revoked by name before its site retires.
- **Why the checks missed it.** Removal and retirement were tested apart.
- **Test.** `FleetOperationsTest`, step `removedNodeBlocksCommandsUntilItIsRevoked`.
