# An exact restore expired cursors of the change feeds

- **Found by** the developers of release 0.7.0, in [a run of the fleet's reads](fleet-reads.md). It was first recorded as a limit, which an independent reader (a model) rejected, since a fix is possible.
- **Symptom.** A cursor from before the restored backup got `expired` at every member. A later one continued only at the restored member. No answer was wrong, but a mirror or local copy then read all records again.
- **Cause.** Neither a backup nor a full checkpoint held the feed log. The restored member's feed started at the backup, and each other member's at the checkpoint that it fetched from that member.
- **Fix.** A backup links the feed log's segments, as it does the write log's. So does a full checkpoint, while the sender's feed log reaches back across a restore. Other rebuilds omit them, since four members still serve the older cursors. `FeedLog` moves them into place when it opens, so a crash only repeats the move.
- **Cost.** A backup, and each member's first copy after a restore, grow by the feed log: up to `log.retention_bytes`, or about a tenth in the manual's example of 2 TB. That was not measured. Damage to the feed log now fails a backup too.
- **Limits.** A backup from before `finalize` has no feed log. A replay of the archive does not extend it, so the feeds then start where that replay ends. A retained backup needs no archive.
- **Test.** `ExactRestoreTest.fleetCursorContinuesAtEveryMember`, which was an expected failure.
