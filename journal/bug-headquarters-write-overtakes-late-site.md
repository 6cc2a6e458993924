# A session's new write at headquarters overtakes its writes at a late site

This bug is open.

- **Found by** a developer (a model), while fixing [the same mistake for sites](bug-new-write-overtakes-late-site.md).
- **Symptom.** All of a session's writes at sites are at one that misses the recovery's wait, and follow the backup. The session's next write goes to a commit node, and runs first. The earlier ones are listed as `late_write`.
- **Cause.** The restored group has no sign that a site ever served the session.
- **Why it is open.** Every fix breaks another promise. The request and the group's state are the same as for a client of headquarters whose last write the restore lost. That client's outbox must go on after the recovery, and every restore without an archive has such clients. Refusing both would stop headquarters' applications for as long as any site node is missing.
- **Test.** `RecoveryOrderTest.newWriteAtHeadquartersDoesNotOvertakeASessionThatOnlyALateSiteKnows`, which is expected to fail.
