# A scheduled call overtook an upload that a recovery delayed

- **Found by** a review (by a model) of the recovery's code, and then reproduced in the simulator.
- **Symptom.** A site's new write waited at the leader for its predecessor at a missing site, and the site was listed in `held_replica_sets`. Its timer ran meanwhile, and the write was then rejected. The manual says that a held set's calls wait.
- **Cause.** The scheduler [left out](bug-scheduled-call-overtakes-held-writes.md) only the sets with staged writes. A [delayed upload](bug-new-write-overtakes-late-site.md) is known to the leader's admission, and is not in the replicated state.
- **Fix.** The scheduler also leaves out the sets that the report lists for a delayed upload. An upload counts as delayed until the blocks that waited have run.
- **Cost.** Those calls are late until the hold ends. The delayed writes are tentative, so a call may still precede them as it does a cut site's: before they reach the leader, or while the site is disconnected.
- **Why the checks missed it.** The tests of calls had only the other kind of hold.
- **Test.** `HeldScheduledCallTest.callOfASiteWithADelayedUploadFollowsItsWrites`.
