# A retired or cut site brought an undone write back

- **Found by** a review (by a model) of the recovery's code, and reproduced in the simulator.
- **Symptom.** A receipt of 999 was undone while its site was retired or cut. A later recovery from the same backup committed it again. The site's other writes ran before those that they had read.
- **Cause.** Such a site never learns its new verdicts. The notes that other sites keep for it had no verdict. They were written only for a site that the catalog already showed as retired, which in an undo it does not, nor if the admin does not repeat the retirement.
- **Fix.** A note holds a rejection, which replaces the older verdict of a report. Notes are written for every undone write, for the writes of a site whose nodes report as retired, and in an undo for those of a site that has not reported (`recovery.NotePlacement`).
- **Cost.** Three notes for each such write, which expire with the verdicts. The repeated rejection has its code, but not its details.
- **Why the checks missed it.** No seed undoes a write of a retired site and then restores without the archive.
- **Test.** `RetiredSiteRecoveryTest.undoneWriteDoesNotReturnAtLaterRestores` and `positionOfAWriteIsKeptAlthoughTheRetirementIsNotRepeated`.
