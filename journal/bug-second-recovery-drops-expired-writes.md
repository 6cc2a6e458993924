# A second recovery dropped recovered writes whose verdicts had expired

- **Found by** an independent tester (a model) of restores.
- **Symptom.** Of 11 committed receipts, 1 was left after the second restore of one backup, and no list had the others.
- **Cause.** A node marks the entries of every history that it leaves. A report took a marked entry without a verdict for one that `authorize-history` had given up.
- **Fix.** A second vector has only the entries of histories that the node left without a report (`site.log.AbandonedEntries`). A new disk copies it.
- **Cost.** One small file.
- **Why the checks missed it.** The restore seeds redraw short retention.
- **Test.** `RecoveryRetentionTest.recoveredWritesOutliveTheirVerdicts`.
