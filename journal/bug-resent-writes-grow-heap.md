# A lagging node's heap grew with its resent writes

It was a regression of release 0.4.0, from the fix in [bug-earlier-copy-hides-followed-write.md](bug-earlier-copy-hides-followed-write.md).

- **Found by** a review (by a model) of that fix.
- **Symptom.** A site node held one map entry for each write that two nodes accepted, if the first copy required a CSN that the node lacked and a later copy a lower one. It took no view checkpoint meanwhile.
- **Cause.** `RequiredCsns` kept its reductions in a `HashMap`. `DisplacedCopies` had the same mistake, with an entry for each session.
- **Fix.** `RequiredCsns` is gone. The [fallbacks](bug-awaiting-copy-hides-followed-write.md) that replace it are in the view's pages, and so in its checkpoints.
  Until release 0.6.0, `DisplacedCopies` remained for [a first copy that no view runs](bug-fallback-of-unrunnable-copy.md).
- **Cost.** That of the fallbacks.
- **Why the checks missed it.** The test of the heap has one node, and so no resent writes.
- **Test.** `FollowedReadsTest.heapDoesNotGrowWithTheResentWrites` and `checkpointKeepsTheLaterCopies`. They replace `RequiredCsnsTest`.
