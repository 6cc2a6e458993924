# A restore ignored intact commits if an `end` file was missing

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** With the last leader's `end` file deleted, `restore --archive` stopped ten commits early and exited with 0.
- **Cause.** The target came from the `end` files alone, and a member without one counted as empty.
- **Fix.** The target is the later of the recorded end and the last intact record of any member. The recorded end still exposes a damaged or missing record before it. A restored generation without any `end` file is an error, since only that file has its fork point.
- **Cost.** The restore reads each member's last file once more.
- **Why the checks missed it.** The tests damaged only `.writes` files.
- **Test.** `ArchiveTest.restoreReachesTheRecordsOfAMemberWhoseEndFileIsMissing`.
