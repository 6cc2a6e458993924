# A recovery from a backup of release 0.1.0 listed no incomplete nodes

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A site committed 30 receipts between the upgrade's backup and the upgrade. A recovery from that backup lost them, and `incomplete_nodes` was empty.
- **Cause.** Release 0.1.0 deleted truncated segments, and a node without the file `dropped-csn` assumed that it had dropped nothing.
- **Fix.** A node that retains fewer bytes than its log has truncated records the CSN of its last truncation, or of its oldest batch, as dropped. The upgrade now ends with a backup. The deleted writes themselves cannot be brought back.
- **Cost.** A node that an earlier release upgraded from 0.1.0 knows only its oldest batch's CSN, so it may be listed although nothing is lost.
- **Why the checks missed it.** No fixture has a truncated log.
- **Test.** `RetainedWriteCoverageTest.nodesThatDeletedSegmentsBeforeAnUpgradeAreIncomplete`.
