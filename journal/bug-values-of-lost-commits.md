# Members used supplied values of commits that an override had lost

- **Found by** an independent tester (a model), on real processes with a small cache.
- **Symptom.** After a wrong `override-restart-rule`, two members that had been cut only from the leader gave 150 of 4,000 writes another result than the third.
- **Cause.** Values and hints carried the Raft group's id, which an override keeps. The start record makes the CSN jump, so every value of the lost range looked like one of the member's own past. Hints compared log indexes, which the new history reuses.
- **Fix.** Both carry the id of the history that their maker had applied (`AppliedState.getBranchId`), and are compared with the applied state when they are used. Commands behind a start record are not speculated until it is applied, so that state is the right one.
  The generation alone would not do: a second override can lose the first one's start record, and repeat its number.
- **Test.** `SuppliedValuesTest.valuesAndHintsOfLostCommitsAreNotUsedAfterAnOverride`.
