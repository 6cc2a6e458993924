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
- **Third fix.** Two cases were left. A node that had no block of the other tail yet named no view, although its peer was merging; an independent reader (a model) found that in [a loosened check](changed-checks.md).
  Every block within a site now names the elements of the view that have changed, and the receiver uses them only while it merges. And a view takes only writes that sort after its last, so two writes that two nodes accepted
  at the same moment stopped one of them. While the merge waits for the other tail, a short rebase now inserts the peer's view alone (`InsertionPlanner.findShortInsertion`). It replays only the writes behind those.
- **What remains.** No short rebase can run inside the merging one, which on a fast network is probably most of a merge. If two nodes accept writes at the same moment then, one cannot append the other's until it ends, and forwards the reads.
  If that other node then dies, its clients' reads are refused until the rebase ends. So are those of a scanner from the other side of the split, whose view holds the other tail. Inline writes, built-in procedures and retries of exceptions are not forwarded.
  Sending every write to one node during the rebase would prevent the first case, but a pause of that node would then stall all writes. It was not built.
- **Test.** `TailMergeTest`. The cases `scannerWhoseFirstNodeDiesReadsAlthoughBothNodesHaveAcceptedWrites` and `...ReadsAWriteThatPrecededThatNodesMerge` failed before the third fix.
  `scannerWhoseFirstNodeDiesReadsAfterConcurrentWritesDuringTheRebase` is expected to fail; its fix needs the second view.
- **Cost.** About 15 more bytes in a block within a site, and two operations on vectors at each end. A peer of release 0.7.0 gets the whole vector, and only during a merge.
