# The gap report missed the lifting of a recall

- **Found by** an independent tester (a model), before any release.
- **Symptom.** A backup held a recall, and a gap lost its lifting. `gap-report` did not list that, and `confirm-gap` ran without a warning. The recall was in force again.
- **Cause.** A forked node offers the catalog records that it has. The next placing or lifting deletes both records of a restriction whose lifting is sealed.
- **Fix.** The leader infers the lifting (`LostCatalogChanges.listDeletedLiftings`): the restriction is in force and was placed before the fork, and the node lacks it but has a later change of the restrictions. No format changes.
- **Limits.** The report shows the CSN of the node's first lost record of a restriction, since that of the lifting is unknown.
  Nothing is inferred if that record is from a later generation than the fork. Such a node may never have had the restriction, and a false report would make an admin lift a valid recall.
- **Not chosen.** Keeping the record of each lifting would grow every node's catalog without a bound.
- **Why the checks missed it.** The simulator draws no recall in its scenarios with gaps.
- **Test.** `RecoveryEnvironmentTest.lostLiftingIsReportedAfterItsRecordsWereDeleted`.
