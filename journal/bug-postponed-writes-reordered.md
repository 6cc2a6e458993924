# A second recovery reordered a roaming session across two generations

- **Found by** simulator seed 340000073, at d15504a7.
- **Symptom.** Some sites had followed the first recovery, and some nodes were late in the second. Writes ran before their predecessors.
- **Cause.** A write of the older generation was postponed once, to at least the position of its session's last postponed write. In a late round, that could be a successor's position. Writes at one position also ran by their stamps, which replica sets do not share.
- **Fix.** Each postponed write records its own position, and can move again. Writes at one position keep their old order.
- **Cost.** A write that moves again ends its replay step.
- **Why the checks missed it.** No session of the restore seeds had changed its site.
- **Test.** `RecoveryOrderTest.lateWriteOfAnOlderGenerationPrecedesItsPostponedSuccessors`.
