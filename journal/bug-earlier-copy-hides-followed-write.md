# A lagging node shows a write without the resent write that it followed

This bug is open. It came with the fix in [bug-lagging-node-omits-followed-commit.md](bug-lagging-node-omits-followed-commit.md), which stays because that bug needed no fault.

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** A scanner sent W1 with `writes_follow_reads` to one site, lost the reply, and resent it at a peer site that lacked commits. A second scanner read W1 there, and wrote W2 with `writes_follow_reads`.
  When the sites met, scans without a token had W2 and not W1, for the 3.2 s until the node had the commits. The commit order is right, and a reader whose token has seen W1 waits.
- **Cause.** The view runs the copy that sorts first, and that one waits for its own site's CSN. W2 requires only its own accepted CSN, and its own session's writes.
- **Why it is open.** No fix has been tried, for lack of time. Deferring every such write behind any waiting one would hide writes that readers have seen.
- **To try.** Let the first copy run at the least CSN that any copy requires, since each acceptance covered the followed reads. A later copy must then replay the first, and a view checkpoint must keep that fact.
- **Test.** `FollowedReadsTest.writeOfAnotherSessionIsNotShownWithoutTheCopyThatItFollowed`, which is expected to fail.
