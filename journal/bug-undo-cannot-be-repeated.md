# An interrupted undo could not be repeated

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** The group was lost again while an undo's recovery waited for a site. The same `restore --undo` was refused. A plain `restore --archive` succeeded, kept the mistake and lost headquarters' later writes.
- **Cause.** One archived commit made the undo's generation the latest. The writes that the undo had staged were in the lost store, and in no archive of that generation.
- **Fix.** An undo ignores later generations that were never authorized, since nothing builds on them. A restore without `--to-csn` refuses to end in such a generation if its parent has archived commits after the fork point, and names the three ways on.
- **Cost.** In those cases the command reads the later generation's records once more.
- **Why the checks missed it.** No test lost the group twice with an archive.
- **Test.** `ArchiveTest.interruptedUndoIsRepeatedAndNotReplayedInto`.
