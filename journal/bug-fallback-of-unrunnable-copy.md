# A fallback ran after its successors, or hid them

A regression of [the fallbacks](bug-awaiting-copy-hides-followed-write.md), in no release.

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** A node that had missed a subscription deferred s1 and ran s2. The scanner resent s1 at a peer. Once the tails had merged, every node ran s2 before s1.
  If the resent copy waited for commits, the first node hid s2 from a reader that had seen it.
- **Cause.** The first copy was *unrunnable*: no view runs it, but its successors do not wait for it. It still had fallbacks, which sort after those successors.
- **Fix.** Only a runnable first copy has fallbacks. For an unrunnable one, `DisplacedCopies` refuses the readers of a later copy, as in release 0.4.0.
- **Replaced.** [The first copy now runs](bug-unrunnable-copy-hides-followed-write.md), which ends this fix's cost.
- **Cost.** As in 0.4.0, those readers get `session_ahead` until the write commits, and the node keeps one heap entry for each such session and takes no view checkpoint meanwhile. [A write that followed the later copy](bug-unrunnable-copy-hides-followed-write.md) shows without it.
- **Why the checks missed it.** `ViewOracle` required that a predecessor is in the view, and a deferred copy counted. It now also reports a fallback that runs after its successor.
  It had a rule for the hidden write, but no seed that was run broke it. That needs a missed subscription, a resend with `writes_follow_reads`, and entries that overtake a snapshot.
- **Tests.** `UnrunnableCopyTest.laterCopyDoesNotRunAfterItsSuccessor` and `TentativeRunnerTest.fallbackOfAnUnrunnableCopyNeitherRunsNorDefersItsSuccessors`.
