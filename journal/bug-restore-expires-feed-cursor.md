# An exact restore expires cursors of the change feeds

Open. `ExactRestore` promises valid cursors after a restore from any retained backup.

- **Found by** the developers of release 0.7.0, in [a run of the fleet's reads](fleet-reads.md). It was first recorded as a limit, which an independent reader (a model) rejected, since a fix is possible.
- **Symptom.** A cursor from before the restored backup gets `expired` at every member. A later one continues only at the restored member. No answer is wrong: the clients ask every member, and a mirror or local copy then reads all records again.
- **Cause.** Neither a backup nor a full checkpoint holds the feed log. The restored member's feed starts at the backup, and each other member's at the checkpoint that it fetches from that member.
- **Not tried.** A backup and a full checkpoint could link the feed's segments, as an incremental checkpoint does (`FeedLog.exportChanges`). That changes both formats, and each would grow by up to the feed's retention.
- **Workaround.** Restore the oldest retained backup, which keeps the most cursors.
- **Test.** `ExactRestoreTest.fleetCursorContinuesAtEveryMember`, as an expected failure.
