# After a failed backup, the retry said that the directory held a backup

- **Found by** an independent tester (a model) of operations.
- **Symptom.** `admin backup` failed on a full target. Its repetition answered "the directory already holds a backup", and the partial files kept the target full.
- **Cause.** A directory `files` without a manifest counted as a backup, and a failure deleted nothing.
- **Fix.** A failed backup deletes its files. What a crash leaves is called an interrupted backup, with its path. It is not deleted, since the directory may be the operator's own.
- **Cost.** None.
- **Test.** `BackupsTest.damagedTableFileLeavesTheBackupIncomplete`.
