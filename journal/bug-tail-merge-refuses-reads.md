# A token with new writes of two nodes is refused throughout a long merge

This bug is open.

- **Found by** the design review in [tail-merge.md](tail-merge.md), and reproduced in the simulator.
- **Symptom.** Two sides of a split rejoin with long tails. A scanner that writes at two nodes meanwhile gets `session_ahead` for its reads until the merge ends: 4 of 20 reads, with 20,000 writes a side.
  A merge of 400,000 writes a side lasts about 18 s. Writes are accepted throughout, no answer is wrong, and the refusals end without an operator.
- **Cause.** A node cannot show a peer's newer write before the merged ones, on which it may depend. Forwarding a read helps only if one node covers the whole token.
- **Attempt.** `MergePolicy` was changed to insert each block as it arrives. In the simulator, where execution takes no time, no read was refused. But a node replayed 170,098 writes instead of 20,009:
  each block replays the tail behind it, which is the quadratic merge that the requirements exclude. Inserting only while a read waits would do the same under steady reads. The change was undone.
- **Not tried,** for lack of time: a second view that takes the peers' new writes while the merged one is built.
- **Test.** `TailMergeTest.tokenWithNewWritesOfTwoNodesIsServedDuringTheMerge`, as an expected failure.
