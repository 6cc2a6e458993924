# A write shows without a suspended write that it followed

It is what remained of [bug-read-regresses-after-unsubscribe.md](bug-read-regresses-after-unsubscribe.md).

- **Found by** a review (by a model) of [the promotion of copies](bug-unrunnable-copy-hides-followed-write.md), and by an independent tester (a model) on real processes. Release 0.5.0 has it too.
- **Symptom.** A scanner reads a pending transfer of 5, and receives 100 with `writes_follow_reads`. The site then loses its subscription to the transfer's source while its uploads lag.
  New readers see 100 until the transfer commits. Earlier readers get `session_ahead`, and the commit order is right.
- **Cause.** The view suspends the transfer. The follower records only the CSN of its reads, not the tentative writes that they showed, so it still runs.
- **The attempt.** `TentativeRunner.execute` suspended each write with `writes_follow_reads` that sorts after a suspended one and was accepted before the subscription changed. That ended the symptom, and gave two wrong answers that the release does not have:
  1. *A read went backwards.* A reader saw a follower's 100 in a view that had suspended a later transfer. A lagging peer's earlier transfer, which the follower had never seen, then arrived and hid it. The reader's token was still covered, and got no record. A token holds only the subscription version of a suspension, so it cannot tell the two views apart.
  2. *A session showed a gap.* The follower's successor, which had no `writes_follow_reads`, showed without the follower.
- **Fix.** A write with `writes_follow_reads` whose token names tentative writes gets a flag (`WriteExtension.FOLLOWS_TENTATIVE_WRITES`). `FollowerSuspension` hides each flagged write that was accepted before its site lost a subscription, and its successors.
  The rule reads only the write, its predecessor and the catalog, so no late arrival changes it.
- **What went wrong first.** Only the successors from before the loss were hidden. In seeds 4 and 14, a later one was then predicted without the session's own earlier writes. Such a write is now deferred too, and runs once its predecessor has committed.
- **Not chosen: the follower's read vector.** It would hide only the followers that saw a suspended write. But a vector names stamps, and the runner gets a write without its stamp, and runs a new write before it has one.
  Every follower would also log its origins.
- **Cost.** Two bytes for a flagged write, and one more read for each write of a site that has lost a subscription. After the loss of a subscription, flagged writes are hidden until they commit even if no write needed that partition, and their clients get `session_ahead` meanwhile. A site learns of the loss over a working link, so that normally lasts as long as its backlog drains.
  Writes that were accepted before the upgrade was finalized have no flag.
- **Test.** `ReadTokenTest.writeIsNotShownWithoutTheSuspendedWriteThatItFollowed`. `suspendedWriteThatArrivesLateHidesNoFollowerFromItsReader` and `followerOfASuspendedWriteIsNotHiddenWhileItsSuccessorShows` failed with the attempt.
