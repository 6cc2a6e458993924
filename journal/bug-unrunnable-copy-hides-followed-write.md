# A write shows without a resent write whose first node lacked a partition

**Open.** It is what remains of [bug-awaiting-copy-hides-followed-write.md](bug-awaiting-copy-hides-followed-write.md).

- **Found by** a review (by a model) of [the fix for fallbacks](bug-fallback-of-unrunnable-copy.md), and shown in the simulator.
- **Symptom.** A node that lacks a partition or a procedure defers W1 until its verdict. A peer runs a resend, and a second scanner reads it there and writes W2 with `writes_follow_reads`.
  Once the first copy arrives, new readers see W2 without W1 until W1 commits. Earlier readers get `session_ahead`.
- **Cause.** The view holds the copy that sorts first, and no view runs that one.
- **The attempt that failed** ran the later copy as a fallback, and so [after its session's later writes](bug-fallback-of-unrunnable-copy.md).
- **Not tried.** Run the first copy at its own position once a runnable copy exists. An arriving entry must then replay from an earlier stamp, and the first copy has no observations.
- **Test.** `UnrunnableCopyTest.writeIsNotShownWithoutTheLaterCopyThatItFollowed`, expected to fail.
