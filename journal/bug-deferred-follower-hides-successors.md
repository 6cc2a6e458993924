# A session's write showed without its predecessors, after a lost subscription

It is what remained of [bug-suspended-write-leaves-follower.md](bug-suspended-write-leaves-follower.md).

- **Found by** seed 32 of a simulator with mixed link protocols, which played no part.
- **Symptom.** Write 1 has `writes_follow_reads`, and is deferred because its site lacks a partition. The site then loses a subscription, and write 2 is deferred behind write 1. Once write 1 had committed, write 3 ran without write 2.
  Its prediction could be wrong although it depended only on its own session, and readers without the session's token saw the gap until write 2 committed. The verdicts were right.
- **Cause.** Write 2 should be logged as one that runs once its predecessor has committed. `isSuspendedFollower` first looked for the record that some write is suspended, which a write that never ran does not set. So write 2 was logged as deferred until its verdict, which holds up no successor.
- **Fix.** The method reads only the predecessor's own record, as the runner does.
- **Test.** `ReadTokenTest.successorOfADeferredFollowerRunsOnceThatHasCommitted`.
