# A write showed without a resent write whose first node lacked a partition

It is what remained of [bug-awaiting-copy-hides-followed-write.md](bug-awaiting-copy-hides-followed-write.md).

- **Found by** a review (by a model) of [the fix for fallbacks](bug-fallback-of-unrunnable-copy.md), and shown in the simulator.
- **Symptom.** A node that lacked a partition or a procedure deferred W1 until its verdict. A peer ran a resend, and a second scanner read it there and wrote W2 with `writes_follow_reads`.
  Once the first copy arrived, new readers saw W2 without W1 until W1 committed. Earlier readers got `session_ahead`.
- **Cause.** The view held the copy that sorts first, and no view ran that one.
- **The attempt that failed** ran the later copy as a fallback, and so [after its session's later writes](bug-fallback-of-unrunnable-copy.md).
- **Fix.** A runnable later copy *promotes* the first one, which then runs at its own position, before its successors (`Promotion`). The later copy enters through a rebase, so both are published together.
  A first copy that its session had overtaken may precede its predecessor, so a fallback runs in its place. This replaces `DisplacedCopies`, with its refusals, its heap entries and its ban on view checkpoints.
  The stamp in the session's mark stays deferred, because a view can hold that entry without the later copy.
- **The same mistake elsewhere.** A view that had lost a subscription judged a write's readers only by its first copy, which may have been accepted after the loss. Each fallback now records its own suspension.
- **Cost.** A promotion replays the writes after the first copy. That copy has no observations, so its prediction can differ from the later copy's, as its verdict can. No format changes.
  Until its upgrade, a node of an earlier release does not run the first copy.
- **Why the checks missed it.** `ViewOracle` exempted the case. It no longer does, and it requires the promotion. But seeds 1 to 40 of the simulator have none, so `PromotionHistoryTest` draws resends, cuts and restarts after a missed subscription, and checks each view with that oracle.
- **Tests.** `UnrunnableCopyTest`, `OvertakenCopyTest`, `PromotionHistoryTest` and `ReadTokenTest.viewThatSuspendsTheFirstCopyDoesNotCoverAReaderOfTheLaterOne`.
