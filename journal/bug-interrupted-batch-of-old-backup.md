# A recovery can lose the kept part of a batch that release 0.2.0 had interrupted

This bug is open.

- **Found by** a developer (a model), as a limit of [a fix](bug-authorization-abandons-split-batch.md). Only the missing marks were reproduced; the loss follows from the code.
- **Symptom.** A command's budget interrupted a batch under release 0.2.0 or earlier, and the fork point of an `authorize-history` lies between that command and the one that finished the batch. The kept writes' verdicts expire. A recovery from an older backup then omits those writes, and no list has them.
- **Cause.** Those commands left no marks of the executed writes. A restore adds them only to a batch that was running at its `--to-csn`.
- **Left to try.** No fix was attempted. A restore could store no record of kept writes if the last command before its fork point has an earlier version. The nodes would then judge the batch as after a restore of 0.4.0. A backup does not record that version, so the restore would have to read it from the write log.
- **Test.** `CommandVersionTest.entryThatABudgetInterruptedInVersion2HasMarks`, which is expected to fail.
