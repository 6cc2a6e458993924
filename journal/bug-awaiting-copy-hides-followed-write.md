# A lagging node shows a write without a resent write that awaits its predecessor

This bug is open. It is what remains of [bug-earlier-copy-hides-followed-write.md](bug-earlier-copy-hides-followed-write.md).

- **Found by** a review (by a model) of that fix, and shown in the simulator.
- **Symptom.** A write has committed elsewhere, and is still tentative at a lagging node. Its successor W1 is accepted twice: first by a node that names the predecessor's commit as its awaited CSN, and then by the lagging node, which runs it.
  A second scanner reads W1 there, and writes W2 with `writes_follow_reads`. Once the first copy arrives, the node shows W2 without W1 until it reaches that CSN. The commit order is right, and a reader whose token has seen W1 waits.
- **Cause.** The view runs only the copy that sorts first. That one may sort before the tentative predecessor, so only the awaited CSN keeps the session's order.
- **Why it is open.** `RequiredCsns` lowers an awaited CSN only if the later copy needs no tentative predecessor. Three extensions were rejected on reading, and none was built:
  - Lowering it always runs W1 before its predecessor.
  - Lowering it if the predecessor sorts first depends on when a node looks, so one node could hide what another has shown for the same token.
  - Deferring W2 needs to know which copies its node had seen, which no entry records. Deferring every such write hides some that readers have seen.
- **To try.** Keep both copies in the view, and run the later one while the first waits. `SessionState` names one stamp for each sequence, and a wait defers all later writes of the session, so both must change.
- **Test.** `FollowedReadsTest.writeIsNotShownWithoutAFollowedCopyThatAwaitsItsPredecessor`, which is expected to fail.
