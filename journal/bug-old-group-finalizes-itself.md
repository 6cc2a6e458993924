# An upgraded group finalized itself, and locked its old sites out

**How it showed.** A young fleet of release 0.6.0 had its five members restarted with this release, on a busy machine. Nobody ran `upgrade finalize`, but the feature version became 2 at the next CSN.
Every site was refused from then on, and one had 166,000 tentative writes when the run was stopped. No write was lost, but a finalization cannot be undone.

**Cause.** A leader at CSN 0 takes its group for a new one, and submits the [founding write](feature-version.md#a-new-fleet-starts-finalized). It looked at its CSN when the log had been delivered, which is before it has been executed.
The members had never flushed their state, so they started at CSN 0. A member that has lost its state and executes the log from its start is in the same position.

**Fix.** A leader at CSN 0 starts admission only once it has executed every delivered command (`GenerationStarter`). A new group has none, and does not wait.

**Test.** `FoundingWriteTest`. Without the fix, its second founding write counts as a duplicate at all five members.
