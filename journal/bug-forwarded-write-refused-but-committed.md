# A forwarded write is refused, and commits

- **Found by** an independent tester (a model), on real processes. Two more causes came from readings of the code.
- **Symptom.** In a merge of long tails, a write got 409 `sequence_gap` with `retry_safe: true`, and later committed.
- **Cause.** The forwarding node took every refusal of its peer but one as proof that the peer had logged nothing.
  - `QueryLink` sent a pending batch again on a new link, and the restarted peer refused that second copy.
  - A peer with many unsent replies replaced its acknowledgement by `overloaded`.
  - At headquarters, a step budget could interrupt a batch after a write had committed, and the pass that completed the batch could refuse that write as `overloaded`.
- **Fix.** A query to a peer is sent once, and fails with its link. Only `session_ahead`, which precedes any acceptance, counts as proof. After anything else the node accepts a second copy, and turns its refusals into `outcome_unknown`. A member does the same for the refusals of an interrupted batch.
- **Test.** `TailMergeTest.writeThatAPeerMayHoldGetsNoFinalRefusal` and `AdmissionTest.interruptedBatchGetsNoRefusalThatIsSafeToRetry`. The second shows the rule on a sequence gap, not the exhausted budget itself.
- **Cost.** A read that a peer was to answer goes to the next peer when the link closes, and is not sent again. A refusal in an interrupted batch is final only at its retry.
