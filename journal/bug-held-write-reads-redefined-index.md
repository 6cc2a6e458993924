# A held write ran after a later redefinition of its index

- **Found by** an independent tester (a model) of restores.
- **Symptom.** A committed call had looked a record up in an index, and was held for a missing node. When the hold ended, it was rejected with `none_found`.
- **Cause.** The first round repeated the redefinition although an earlier write was still staged.
- **Fix.** A round ends before a redefinition that a staged write precedes, and a later round continues there. Going back to the former definition would fail the fleet's new writes meanwhile.
- **Cost.** Every set with a write after the redefinition is held too. An undo does not wait, since only writes that the archive lacks can be held there.
- **Why the checks missed it.** The seeds with late sites change no index.
- **Test.** `RecoveryEnvironmentTest.redefinitionOfAnIndexWaitsForAHeldWrite`.
