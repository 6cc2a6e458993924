# A local copy from headquarters could go backwards at a site

- **Found by** an independent reader (a model), in the test of [another fix](bug-restore-resets-local-copies.md). It was shown in the simulator, and not on real processes.
- **Symptom.** A commit node had served a copy. A cut site with a lower CSN then sent its own records in full, where `LocalCopy` requires `session_ahead`. A session token with that CSN prevents this, but the next worker's has none. Each move between a site and headquarters also downloaded the whole copy.
- **Cause.** The state of a group that was never restored has the history id 0, and a member put that into the cursor. A site took the cursor for one of another fleet.
- **Fix.** A member uses the id that it gives its sites.
- **Cost.** A copy that a member of an earlier release served is downloaded once more, and has the old fault until then.
- **Test.** `ExactRestoreTest.cursorOfAFoundedGroupTakesNoLocalCopyBackwardsAtALaggingSite` failed before. Why the simulator's `CopyAudit` had not reported it is unknown.
