# An early copy of a tentative write made a node omit its committed one

- **Found by** a developer (a model), as a limit of [a fix](bug-retained-copies-multiply.md), and reproduced in the simulator. No release had it.
- **Symptom.** A new disk copies a peer's tentative write, and the node stops before the write reaches its own log. A backup follows, and then the commit. The node later omits the other nodes' copies as duplicates. Once those nodes are gone, a recovery from that backup lost the write, and no list had it.
- **Cause.** The early copy is in a batch whose CSN precedes the commit, which that recovery does not read.
- **Fix.** A node stores a chunk of a peer's live log only once each entry is in its own log or has committed. An early copy is then never its only one.
- **Cost.** A chunk can wait for the peer's entries. The rule does not cover a peer that is in another history, which sends none, or a copy that an earlier release stored. Neither case was reproduced.
- **Why the checks missed it.** The directed test's nodes all had the writes in their own logs.
- **Test.** `RemovedNodeRecoveryTest.copyOfATentativeWriteDoesNotStandForItsCommit`.
