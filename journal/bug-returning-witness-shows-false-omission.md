# A restore reported commits as omitted that it had

- **Found by** an independent tester (a model) of the operator's tools. Another one reproduced it on real processes.
- **Symptom.** The witnesses were removed, the group was restored without them, and they returned with their disks. The next restore listed "a witness has entries 1 to 28 of generation 0" in `omitted_commits`, although its history had all of them.
- **Cause.** A group that is restored without witnesses has a lineage of one branch. `LogSelector` found no common branch, and so counted the whole old log as left out.
- **Fix.** For such a log, the backup's catalog shows where the next restore forked. Entries up to that restore's backup count as kept, and so do those up to the log's last digest if the history has its CSN.
- **Still open.** The archive has no indexes. If it supplied only a part of the old log, or the log's last second has commits, the reported range can begin too early. Only a replay of the old log would give their CSNs, and its backup may be gone. No omission is hidden.
- **Cost.** One more read of the end of such a log. No format or protocol changes.
- **Test.** `RestorePlanTest.returningWitnessesShowOnlyWhatARestoreWithoutThemLeftOut`. `archivedCommitAfterTheLastDigestOfAWitnessIsNoOmission` is expected to fail.
