# A deferred release freed the pallet of another claim

- **Found by** simulator seed 130198, in which the checker's freight model disagreed with the verdict.
- **Symptom.** A claim with alternatives was predicted to succeed, and rejected. A lagging node had deferred its release, which then freed a pallet that the same holder and principal had claimed with other arguments. Nothing was listed.
- **Cause.** `release_pallet` checked for ambiguity only if the site had observed no claim, and otherwise relied on `holding_changed`. But a deferred write may act on any holding of its own principal, so neither check applied.
- **Fix.** A deferred release whose observed claim has ended is treated as if it had observed none, and is rejected with `ambiguous_release`. The other procedures name their holding by one key.
- **Cost.** None.
- **Why the checks missed it.** One seed in about 1,500 has the case.
- **Test.** `DeferredObservationTest.deferredReleaseOfAnEndedClaimFreesNoClaimWithOtherArguments`.
