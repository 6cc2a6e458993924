# A site that reported late reordered a session that had roamed

- **Found by** a review (by a model) of the recovery's code.
- **Symptom.** A session committed writes at two replica sets, and the first missed the recovery's wait. The later write ran first, and was rejected.
- **Cause.** A write waited for its predecessor only while its own set's reports were incomplete.
- **Fix.** If its node has no verdict of the predecessor, a write waits while any set's reports are incomplete. The set's later writes and scheduled runs wait behind it, since they may have read its effects. A set is released before the replay only if none of its writes can wait. The sites' status reports say which nodes follow the history, so that a replaced disk ends the wait. A [newer write](bug-new-write-overtakes-late-site.md) needed another fix.
- **Cost.** One roaming scanner and one missing node can stop the verdicts of the sites that the scanner visited next, until the node reports or is replaced, or the admin passes `--wait-seconds 0`.
- **Why the checks missed it.** No session of the restore seeds changed its site. Three now do.
- **Test.** `RecoveryOrderTest.roamingSessionKeepsItsOrderAlthoughASiteIsLate` and `heldSetFollowsOnceTheMissingNodeOfAnotherSetIsReplaced`.
