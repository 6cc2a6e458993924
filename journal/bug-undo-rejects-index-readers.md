# An undo rejected writes that read an index registered after the fork point

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** Five committed claims became `index_not_ready`.
- **Cause.** The replay ran the registration and the claims without waiting for the build.
- **Fix.** A step ends at an index that is being built or dropped, and the next waits for it. `drop_index` is refused before a recovery.
- **Cost.** A recovery lasts as much longer as those builds take.
- **Why the checks missed it.** The restore seeds had only plain writes at sites. `RecoveryEquivalence` now runs the whole workload, and compares the recovered fleet with the lost one.
- **Test.** `RecoveryEnvironmentTest.undoWaitsForTheIndexThatLaterWritesRead`.
