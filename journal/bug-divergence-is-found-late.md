# A site node could serve a diverged record without a bound

- **Found by** a model that read the code and the journal.
- **Symptom.** A record that is wrong behind its checksums is served until the node's digests reach it. A site node compared 1.4 GiB a day, whatever its size. If it restarted sooner than it could compare one partition, it never reached that partition's last keys.
- **Cause.** Only a commit node gave `DigestAuditor` an estimate of its records. The auditor kept its position in memory, and after a start began at the first key of a random partition.
- **Fix.** Every node paces its pass to end within a week. It writes the start of each range to `digest-cursor`, and resumes there. That file is not synced, and a node ignores a damaged one.
- **What remains.** A wrong record is served until the pass reaches it, which is a [limit](limits.md#no-fix-is-possible) of any comparison. A shorter `digest.interval_millis` shortens the pass.
- **Cost.** One unsynced file write for each comparison. A site node with over 10 GiB compares more often, so the members read its partitions once a week for it. That load was not measured on a fleet.
- **Tests.** Both cases of `DigestPaceTest.siteNodeFindsTheWrongRecordDespiteALargeStoreOrRestarts`, which were expected failures, and `damagedCursorFileIsIgnored`.
