# A restore refused an archive that was pruned as the manual allows

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After an undo and a later backup, the operator deleted the archive's files from before that backup. Every `restore --archive` then failed with "generation 1 was never authorized", and advised a `--to-csn` that would give up the sites' unarchived writes.
- **Cause.** [The check for an interrupted undo](bug-undo-cannot-be-repeated.md) looked for the authorization only in the archive.
- **Fix.** The check is skipped if the backup's catalog shows that history as authorized. Otherwise the authorization follows the backup, so its file may not be deleted.
- **Cost.** None.
- **Why the checks missed it.** No test pruned the archive of a restored history.
- **Test.** `ArchiveTest.backupShowsAnAuthorizationThatWasPrunedFromTheArchive`.
