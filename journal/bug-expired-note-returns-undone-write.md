# An undone write returned from an absent site once its note had expired

- **Found by** an independent tester (a model) of [a fix](bug-position-notes-at-late-sites.md).
- **Symptom.** A site is cut while its receipt of 999 is undone. More than `retention.acknowledged_verdict_millis` later, a second restore starts from before the undo. The receipt committed again, and no list had it.
- **Cause.** The other sites' notes expired with the verdicts. A cut or retired site's copy of the write does not.
- **Fix.** Position notes no longer expire.
- **Cost.** Three replica sets keep one small record for each write that a recovery has undone, or has run for a retired or absent site.
- **Why the checks missed it.** No test waited between an undo and the next restore.
- **Test.** `RecoveryRetentionTest.undoneWriteOfAnAbsentSiteDoesNotReturnAfterTheRetention`.
