# A removed node that had repaired itself never uploaded its old log

- **Found by** an independent tester (a model) of the whole system.
- **Symptom.** A cut node acknowledged ten writes, its store was damaged, and an admin removed it. After its repair it looked drained, and none of the writes committed, although their log was intact.
- **Cause.** `TailSalvage` waited for the node to be ready, which a removed node never is. `SingleDiskCopier` ignored logs that awaited their import.
- **Fix.** A removed node imports them once it has caught up with the commit group. It counts as drained only after that.
- **Cost.** None.
- **Why the checks missed it.** No test combined a repair with a removal.
- **Test.** `RemovalDuringCutTest.removedNodeImportsTheLogOfItsRepairBeforeItIsDrained`.
