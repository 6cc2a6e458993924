# A lagging node showed a write without the resent write that it followed

It came with the fix in [bug-lagging-node-omits-followed-commit.md](bug-lagging-node-omits-followed-commit.md).

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** A scanner sent W1 with `writes_follow_reads` to one site, lost the reply, and resent it at a peer site that lacked commits. A second scanner read W1 there, and wrote W2 with `writes_follow_reads`.
  When the sites met, scans without a token had W2 and not W1, for the 3.2 s until the node had the commits.
- **Cause.** The view runs the copy that sorts first, and that one waited for its own site's CSN. W2 requires only its own accepted CSN, and its own session's writes.
- **Fix.** The first copy runs from the least CSN that a copy requires (`RequiredCsns`), since each acceptance covered the followed reads. A later copy that lowers the CSN enters through a rebase, so it is published together with the first one's effects.
- **Not chosen.** Deferring every such write behind any waiting one would hide writes that readers have seen.
- **Replaced.** It missed a first copy that [awaits its predecessor's commit](bug-awaiting-copy-hides-followed-write.md). That fix replaces this one and its cost.
- **Cost.** That rebase replays the whole tail. Until the node has the commits, it keeps [one entry on the heap for each such write](bug-resent-writes-grow-heap.md), and takes no view checkpoint. No format changes.
- **Why the checks missed it.** The test of the earlier copy had only a successor from the same session.
- **Test.** `FollowedReadsTest`: `writeOfAnotherSessionIsNotShownWithoutTheCopyThatItFollowed`, `laterCopyRunsTheEarlierOneThatAlreadyWaits` and `earlierCopyRunsWithItsSuccessorAtTheCsnOfTheLaterCopy`.
  `earlierCopyThatWaitsHidesNoWriteThatAReaderHasSeen` keeps its assertions, with a first copy that still waits.
