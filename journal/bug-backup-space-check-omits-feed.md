# The schedule's check of free space omitted the feed log

- **Found by** an independent tester (a model), who attacked [the feed log in backups](bug-restore-expires-feed-cursor.md). No release has it.
- **Symptom.** `backup_directory` has room for the store and the write log, but not for the feed log too. The leader filled that file system, failed and deleted the copy, at every attempt.
- **Cause.** The check added up the parts of a backup itself, and had not learned of the new one.
- **Fix.** `BackupDirectory.addBackup` checks the size of the checkpoint's files.
- **Cost.** A refused attempt now creates a checkpoint first, at most twice a minute by default.
- **Test.** `BackupsTest.directoryMustHaveRoomForTheFeedLog`.
