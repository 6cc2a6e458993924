# A write shows without a suspended write that it followed

**Open.** It is what remains of [bug-read-regresses-after-unsubscribe.md](bug-read-regresses-after-unsubscribe.md).

- **Found by** a review (by a model) of [the promotion of copies](bug-unrunnable-copy-hides-followed-write.md), and by an independent tester (a model) on real processes. Release 0.5.0 has it too.
- **Symptom.** A scanner reads a pending transfer of 5, and receives 100 with `writes_follow_reads`. The site then loses its subscription to the transfer's source while its uploads lag.
  New readers see 100 until the transfer commits. Earlier readers get `session_ahead`, and the commit order is right.
- **Cause.** The view suspends the transfer. The follower records only the CSN of its reads, not the tentative writes that they showed, so it still runs.
- **The attempt.** `TentativeRunner.execute` suspended each write with `writes_follow_reads` that sorts after a suspended one and was accepted before the subscription changed. That ended the symptom, and gave two wrong answers that the release does not have:
  1. *A read went backwards.* A reader saw a follower's 100 in a view that had suspended a later transfer. A lagging peer's earlier transfer, which the follower had never seen, then arrived and hid it. The reader's token was still covered, and got no record. A token holds only the subscription version of a suspension, so it cannot tell the two views apart.
  2. *A session showed a gap.* The follower's successor, which had no `writes_follow_reads`, showed without the follower.
- **What a fix needs.** The log must hold the vector that a follower read, so that the suspended writes do not depend on the order of arrival, and the suspension must pass to its successors. That changes the format of a write. It was not built.
- **Test.** `ReadTokenTest.writeIsNotShownWithoutTheSuspendedWriteThatItFollowed`, expected to fail. `suspendedWriteThatArrivesLateHidesNoFollowerFromItsReader` and `followerOfASuspendedWriteIsNotHiddenWhileItsSuccessorShows` pass, and failed with the attempt.
