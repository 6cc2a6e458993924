# A backup that met a damaged feed log cost the member its store

- **Found by** an independent tester (a model), who attacked [the feed log in backups](bug-restore-expires-feed-cursor.md) on real processes. No release has that in its backups.
- **Symptom.** One bit of a member's feed log is damaged. The next backup fails and stops the member, as it should. The member then set its intact store aside and copied the whole state, although a commit node promises to replace only the damaged part. In the simulator, the founder of a restored group likewise set aside the only copy of the state.
- **Cause.** `CommitRepair` knew the feed log's damage by a path under `feed/`. A backup or a transfer reads the same file through a checkpoint's hard link, and the error names that link.
- **Fix.** `FeedLog.isLogDamage` accepts both names, which also covers incremental checkpoints. That repair deletes the member's outgoing checkpoints too, since a resumed transfer would meet the damaged link and stop the member again.
- **Cost.** A transfer from a member with a damaged feed log starts again.
- **Test.** `DamagedFeedTest`.
