# An upgraded node kept the view of release 0.5.0

- **Found by** an independent tester (a model) of the site nodes, before the release.
- **Symptom.** After the upgrade of a cut site with a long tail, a reader saw three writes at a node without a view checkpoint, and then one at a node with one.
- **Cause.** [A fix](bug-waiting-copy-hides-successor.md) changed which writes of a tail run, but not the checkpoint's version.
- **Fix.** The version is 4, so a node discards an earlier checkpoint.
- **Cost.** A node that is upgraded with a checkpoint executes its whole tail once before it is ready.
- **Why the checks missed it.** No test restarts from another release's checkpoint.
- **Test.** `PageCheckpointsTest.checkpointOfAnEarlierReleaseIsDiscarded`.
