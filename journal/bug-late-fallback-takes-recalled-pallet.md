# A late call without a result falls back to a recalled pallet

- **Found by** an independent tester (a model), before any release.
- **Symptom.** A cut site calls "claim P, else Q", a procedure without a result, and predicts P. Another site takes P, and headquarters recalls Q. The call committed with Q. In the opposite case, an acknowledged call that changed several pallets and named none was rejected after `place_quarantine`.
- **Cause.** A later recall was waived if that reproduced the predicted outcome and result. Both are the same for P and Q, and a write did not store the keys of its prediction.
- **Fix.** A prediction stores the hashes of its guarded keys, unless its arguments or its result name them. A guard waives a restriction only for those keys.
- **Cost.** Write format 6. Such a call takes 8 bytes for each guarded record, and the freight procedures rarely take any. A site decodes the result or the arguments of each pallet's write once more; that was not measured. Pending writes of format 5 keep the old rule.
- **Tests.** `QuarantineTest.callWithoutAResultGetsNoPalletThatWasRecalledDuringTheCut` and `earlierCallThatNamesNoneOfItsPalletsCommitsAndIsListed`.
