# An undo missed a site's write whose verdict had expired

- **Found by** an independent tester (a model) of restores.
- **Symptom.** The mistaken receipt of 999 committed again, and the site's later writes ran before headquarters' and were rejected. Both commands exited with 0.
- **Cause.** A node estimates the CSN of an expired verdict, and the estimate is low. Its copy ran before the archived one, which alone is marked as undone.
- **Fix.** In an undo, such a copy is staged behind the archived writes. The first fix staged it with the tentative ones, and a second tester (a model) showed that a late site's next write then overtook it.
- **Cost.** None.
- **Why the checks missed it.** No seed combined an undo with short retention.
- **Test.** `RecoveryRetentionTest.undoKeepsTheArchivedOrderOfExpiredWrites` and `undoKeepsTheSessionOrderOfALateSite`.
