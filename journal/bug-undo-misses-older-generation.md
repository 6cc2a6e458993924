# An undo missed the write of a site that had not followed the previous restore

- **Found by** an independent tester (a model) of restores.
- **Symptom.** The mistaken receipt stayed committed, and the report did not name it.
- **Cause.** The site reported the write with its CSN of the earlier generation, so that copy ran before the archived one, which alone is marked as undone. It is the same mistake as with [an expired verdict](bug-undo-misses-expired-write.md).
- **Fix.** In an undo, the copies of earlier generations are staged behind all archived writes, in their old order. The leader says so in each staging step, because an archive's replay has no staged writes to look at.
- **Cost.** The writes of a site that no recovery has had yet run after the archived ones.
- **Why the checks missed it.** No seed cuts a site through one restore and then undoes its write.
- **Test.** `RetiredSiteRecoveryTest.undoRejectsTheWriteOfASiteThatMissedThePreviousRestore`.
