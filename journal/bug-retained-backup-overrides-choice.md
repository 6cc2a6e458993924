# A retained backup replaced the archive or the named backup

- **Found by** an independent tester (a model) of the restore's plan. The plan had caused it, and no release has it.
- **Symptom.** Without two witnesses, a second restore ignored `--archive-end` and left out archived commits of an unconfirmed gap. A restore of a lost branch's backup with emptied witnesses, as the manual advised, exited with 0 and restored another branch. It did not name the commits that it dropped.
- **Cause.** The restore continued with any retained backup that had a later binding CSN. A backup from inside a provisional generation has one, but the archive cannot continue it on the earlier branch. Nothing checked that the retained backup descends from the named one.
- **Fix.** A backup of a provisional generation counts only if the archive ends before its binding CSN. The restore refuses a retained backup that lacks commits of the named one.
- **Cost.** If the archive is damaged before that CSN, the restore refuses until you name the later backup or pass `--archive-end`.
- **Test.** `RestorePlanTest.backupOfAnUnconfirmedGapDoesNotHideArchivedCommits` and `retainedBackupDoesNotReplaceANamedOneOfAnotherBranch`. Simulated restores had no `backup_directory`, and now have the cluster's.
