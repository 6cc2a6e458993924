# A late call without a result falls back to a recalled pallet

This bug is open.

- **Found by** an independent tester (a model), before any release.
- **Symptom.** A cut site calls "claim P, else Q", a procedure without a result, and predicts P. Another site takes P, and headquarters recalls Q. The call commits with Q, and is listed with `pallet_quarantined`.
- **Cause.** A later recall is waived if that reproduces the predicted outcome and result. Both are the same for P and Q, and a write does not store the keys of its prediction.
- **Workaround.** Name the pallet in the result, as `claim_pallet` and `reserve_oldest_pallet` do.
- **Not chosen: `PredictedKeys` for recalls**, as [for fields](bug-known-quarantine-waived.md). It would reject an acknowledged call that changes several pallets and names none, which breaks `OwnedOutcomeStands`.
- **The fix that it needs.** A write would store a hash of the guarded keys that its prediction changed. That changes the write format, and adds bytes to those uploads.
- **Test.** `QuarantineTest.callWithoutAResultGetsNoPalletThatWasRecalledDuringTheCut` is an expected failure.
