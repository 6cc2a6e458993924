# A repair deleted the committed writes of its tentative log

- **Found by** an independent tester (a model) of the site nodes. Release 0.5.0 has it too.
- **Symptom.** 30 writes committed at a node that was alone, which then repaired a damaged store. A recovery brought back none, and listed no node as missing or incomplete. A removed node also reported that it was drained.
- **Cause.** A committed entry stays in the live segments until a truncation retains them. The repair set those aside, imported only the uncommitted entries, and deleted the rest.
- **Fix.** Before the old log is deleted, `RetainedCopier` stores its readable records as it would a peer's live log, without those that the node holds. If the disk has no room, it raises the dropped CSN.
- **Cost.** A second read of the old log, and one of the retained writes. `logs_to_salvage` stays above 0 until a running copy from a peer has ended.
- **Why the checks missed it.** The tests of a recovery after a repair had segments of 4 KiB, and a peer that had logged every write.
- **Test.** `RepairRetentionTest`.
