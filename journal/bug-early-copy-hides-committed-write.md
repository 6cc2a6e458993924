# An early copy of a tentative write made a node omit its committed one

- **Found by** a developer (a model), as a limit of [a fix](bug-retained-copies-multiply.md), and reproduced in the simulator.
- **Symptom.** A new disk copies a peer's tentative write, and the node stops before the write reaches its own log. A backup follows, and then the commit. The node later omits the other nodes' copies as duplicates. Once those nodes are gone, a recovery from that backup lost the write, and no list had it.
- **Cause.** The early copy is in a batch whose CSN precedes the commit, which that recovery does not read.
- **Fix.** A node that omits a duplicate renames its copied batch for the duplicate's CSN, if that is higher (`site.recovery.CopiedBatches`). A recovery then reads the entry whenever it would have read the duplicate. If the quota has dropped the batch meanwhile, the node counts as incomplete through that CSN.
- **First fix.** Release 0.5.0 delayed a chunk until the node's own log had its tentative entries. That did not cover a peer in another history, which lost the write in the simulator, nor the copies that earlier releases had stored. It could also wait for an entry that never arrives. The new rule does not depend on who stored the batch, and replaces the wait.
- **Cost.** A rename for some copied batches. A recovery may read about one more segment.
- **Why the checks missed it.** The directed test's nodes all had the writes in their own logs.
- **Test.** `RemovedNodeRecoveryTest.copyOfATentativeWriteDoesNotStandForItsCommit` and `copyFromAnotherHistoryDoesNotStandForTheCommit`. In both, the node restarts with such a batch on its disk, as after an upgrade.
