# A recovery lost the writes of a site that was retired after the backup

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** 30 committed units were gone, and the report named no missing node.
- **Cause.** A retired node never connected, the leader closed its link, and the report listed only registered sites. Its writes would also have been forbidden.
- **Fix.** A retired node keeps one link to the leader, and reports only what it saw commit, so discarded writes stay discarded. Sites that were retired after the fork point are awaited and listed. Their writes run under [the catalog of their time](bug-recovery-applies-final-catalog.md).
- **Cost.** One idle link for each running retired node. A recovery waits out its timeout for a destroyed site.
- **Why the checks missed it.** The restore seeds had only plain writes at sites. `RecoveryEquivalence` now runs the whole workload, and compares the recovered fleet with the lost one.
- **Test.** `RecoveryEnvironmentTest.retiredSiteReportsItsCommittedWritesAndNoDiscardedOne`.
