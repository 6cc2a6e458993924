# A held write ran after a later redefinition of its index

- **Found by** an independent tester (a model) of restores.
- **Symptom.** A committed call had looked a record up in an index, and was held for a missing node. When the hold ended, it was rejected with `none_found`.
- **Cause.** The first round repeated the redefinition although an earlier write was still staged.
- **Fix.** The replay stops before a redefinition that a staged write precedes, and `blockers` says so. The first fix ended the round there and authorized the history. A second tester (a model) showed that the other sites' pending writes then met the former definition.
- **Cost.** The whole recovery waits for the missing nodes, or for `--wait-seconds 0`. An undo does not wait, since only writes that the archive lacks can be held there.
- **Why the checks missed it.** The seeds with late sites change no index.
- **Test.** `RecoveryEnvironmentTest.redefinitionOfAnIndexWaitsForAHeldWrite`.
