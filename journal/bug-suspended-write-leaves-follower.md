# A write shows without a suspended write that it followed

**Open.** It is what remains of [bug-read-regresses-after-unsubscribe.md](bug-read-regresses-after-unsubscribe.md).

- **Found by** a review (by a model) of [the promotion of copies](bug-unrunnable-copy-hides-followed-write.md), and shown in the simulator.
- **Symptom.** A scanner reads a pending transfer of 5, and receives 100 with `writes_follow_reads`. The site then loses its subscription to the transfer's source while its uploads lag.
  New readers see 100 until the transfer commits. Earlier readers get `session_ahead`, and the commit order is right.
- **Cause.** The view suspends the transfer. The follower records only the CSN of its reads, not the tentative writes that they showed, so it still runs.
- **Not tried.** Suspend each write with `writes_follow_reads` that sorts after a suspended one and was accepted before the subscription changed. Every such write would then read the record of suspensions, which older view checkpoints lack.
- **Test.** `ReadTokenTest.writeIsNotShownWithoutTheSuspendedWriteThatItFollowed`, expected to fail.
