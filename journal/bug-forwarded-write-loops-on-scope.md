# A slow node's forwarded writes were refused until its rebase ended

- **Found by** the run of [905 nodes](fleet-warehouse.md#release-080), in which one site's acknowledgements took 5 to 13 s, although no node took over 2.2 s for a request. The simulator reproduced it with the Java client's core.
- **Symptom.** A node was in a long rebase onto a new catalog, which its peers had published. Scanners that returned to it got `scope_changed` once a second, until the rebase ended or the node missed a deadline.
- **Cause.** With 1,000 of its peers' writes waiting, the node counts as merging, and [forwards writes](bug-tail-merge-refuses-reads.md) to a peer. The batch names the node's validation scope, which the peer refuses.
  The reply has the forwarding node's scope, so the client resent the same request to the same node.
  The fleet's run recorded no refusals within batches, so there the cause is inferred: that node's rebase had the recall, and it forwarded 1,226 writes.
- **Fix.** A peer that refuses a whole batch for its scope is skipped, like one that lacks the token. If it has answered some of the writes, the node accepts the batch as a second copy, with no final refusal.
  In a simulation of 30 scanners and a rebase of over a minute, the longest acknowledgement fell from 30.6 s to 0.21 s.
- **Test.** `ForwardedScopeTest`. Both cases failed without the fix.
- **Cost.** Such a write takes a round trip to each peer first. `site_unanswered_forwards` also counts those second copies.
