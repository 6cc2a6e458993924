# A lagging node showed a write without a resent write that awaited its predecessor

It is what remained of [bug-earlier-copy-hides-followed-write.md](bug-earlier-copy-hides-followed-write.md).

- **Found by** a review (by a model) of that fix, and shown in the simulator.
- **Symptom.** A write has committed elsewhere, and is still tentative at a lagging node. Its successor W1 is accepted twice: first by a node that names the predecessor's commit as its awaited CSN, and then by the lagging node, which runs it.
  A second scanner reads W1 there, and writes W2 with `writes_follow_reads`. Once the first copy arrived, the node showed W2 without W1 until it reached that CSN.
- **Cause.** The view held only the copy that sorts first, so an arriving copy that waited hid one that had run.
- **Fix.** If the first copy may wait, the view keeps the later ones as *fallbacks*. A waiting copy leaves a virtual record, and a fallback runs only if it finds that record, so replay moves the write to its first copy when the CSN arrives.
  A write that follows a fallback is exempt from its session's wait. This replaces `RequiredCsns`, and `DisplacedCopies` unless [no view runs the first copy](bug-fallback-of-unrunnable-copy.md): a reader of the later copy is now served, where it got `session_ahead`.
- **Not chosen.** Lowering the first copy's CSN runs it before a tentative predecessor that sorts later. Keeping only the copy with the least CSN runs it after the first node's successors.
- **The first attempt** let a fallback run whenever the first copy's outcome was `deferred`. That includes a conflict that is withheld, whose successors have run. Simulator seeds 14 and 29 showed the wrong predictions.
- **Cost.** View checkpoint version 3, so the first start after the upgrade executes the whole tail. A waiting write has one more record in the view's pages. A first copy that displaces another replays the writes after it.
- **Why the checks missed it.** `ViewOracle` accepted any deferral. It now requires that a write which its accepting node ran also runs in each view that has reached that node's CSN, and runs once.
- **Test.** `FollowedReadsTest.writeIsNotShownWithoutAFollowedCopyThatAwaitsItsPredecessor`, `writerOfTheLaterCopyKeepsItsPredictions` and `onlyOneCopyRunsOnceTheFirstHasItsCommits`; `TentativeRunnerTest`.
  `earlierCopyThatWaitsHidesNoWriteThatAReaderHasSeen` and `ReadTokenTest.viewWithADeferredCopyStillShowsTheOtherCopy` now require the write instead of a refusal,
  and `LaggingNodeTest.deferredCopyOfAWriteHidesNeitherItsOtherCopyNorItsSuccessors` requires it instead of its absence.
