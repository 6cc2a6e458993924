# A recall's list and count are incomplete

- **Found by** an independent tester (a model), on release 0.7.0.
- **Symptom.** `exceptions list --code pallet_quarantined` omitted a write that had another cause too. `recall place` called a lot mistyped if its pallets were in transit.
- **Cause.** The filter compared only the first cause. The count read only the index, which covers `pallet/`.
- **Fix.** The filter matches any cause. The command evaluates the index's fields on every pallet, title and leg.
- **Limit.** Those are three reads, so a pallet that changes its form between them can be counted twice or not at all. The recall covers it anyway.
- **Cost.** The count takes a scan of all pallets. It follows the list of the sites to telephone.
- **Tests.** `RecallCommandTest.findsAWriteByItsSecondCause` and `countsPalletsInTransitAndNamesThoseThatItMayHaveMissed`.
