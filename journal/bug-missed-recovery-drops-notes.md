# An undone write returned if its site missed one more recovery

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A site was cut during the undo of its receipt of 999, and during the recovery of a second restore from the same backup. It reported to a third, which committed the receipt. No list had it.
- **Cause.** A recovery wrote a [note](bug-absent-site-returns-undone-write.md) only when the write ran. The second had no copy of the write, so the other sites lost their notes when they followed it.
- **Fix.** A recovery stores each reported note again in the set that reported it. A node reports a note if the history lacks the CSN in it, so a backup from after the second recovery works too. Retaining only the rejections would move their sessions behind the site's other writes.
- **Cost.** Each recovery restarts a note's retention. Notes that it has used stay beside their new ones until they expire.
- **Why the checks missed it.** In the directed test, the site returned for the first restore after the undo.
- **Test.** `RetiredSiteRecoveryTest.undoneWriteDoesNotReturnFromASiteThatMissesAnotherRecovery`.
