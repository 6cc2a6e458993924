# A token with new writes of two nodes is refused throughout a long merge

- **Found by** the design review in [tail-merge.md](tail-merge.md), and reproduced in the simulator.
- **Symptom.** Two sides of a split rejoin with long tails. A scanner that writes at two nodes meanwhile gets `session_ahead` for its reads until the merge ends: 4 of 20 reads, with 20,000 writes a side.
  A merge of 400,000 writes a side lasts about 18 s. Writes are accepted throughout, no answer is wrong, and the refusals end without an operator.
- **Cause.** A node cannot show a peer's newer write before the merged ones, on which it may depend. Forwarding a read helps only if one node covers the whole token.
- **Attempt.** `MergePolicy` was changed to insert each block as it arrives. In the simulator, where execution takes no time, no read was refused. But a node replayed 170,098 writes instead of 20,009:
  each block replays the tail behind it, which is the quadratic merge that the requirements exclude. Inserting only while a read waits would do the same under steady reads. The change was undone.
- **Fix.** During a merge, a node that does not cover a batch's token passes the batch to the peer that does (`WriteForwarding`). The client's new writes then stay at one node, to which its reads are forwarded already.
  If no peer covers the token, the node accepts the batch itself. So it does after `site.failure_timeout_millis` without an answer; it then reports no refusal as final, since the peer may hold a copy.
- **Not chosen.** Refusing the write so that the client tries the next node would stop a client that cannot reach the first node. Keeping the client libraries at one node does not survive their hedging, and helps no other client.
  A second view that takes the peers' new writes doubles the view's memory.
- **Second fix.** If the first node failed during the merge, the next one refused the client's reads until the merge ended. A merging node now names its published view in each block. That view holds the causal past
  of its writes, so the receiver appends them ahead of the merged ones, as it does its own (`PeerViews`). A node does not name a view in which a write follows one that only its running rebase has.
- **What remains.** A view takes only writes that sort after its last. If two nodes accept writes at the same moment, one of them cannot append the other's until the merge ends, and forwards the reads as before.
  If that other node then dies, its clients' reads are refused until the merge ends. Inline writes, built-in procedures and retries of exceptions are not forwarded.
  One writer is enough if its peer begins to merge first: until a node has its first block of the other tail, it names no view. An independent reader (a model) found that case in [a loosened check](changed-checks.md). It shows in the simulator. Seven attempts on real processes missed the short interval, in which one node merges and the other does not. No fix was attempted.
- **Test.** `TailMergeTest.tokenWithNewWritesOfTwoNodesIsServedDuringTheMerge`, `writeIsAcceptedOnceAlthoughThePeerThatTookItDoesNotAnswer` and `scannerWhoseFirstNodeDiesReadsDuringTheMerge`.
  `scannerWhoseFirstNodeDiesReadsAlthoughBothNodesHaveAcceptedWrites` is expected to fail; its fix needs the second view. `scannerWhoseFirstNodeDiesReadsAWriteThatPrecededThatNodesMerge` is expected to fail too.
