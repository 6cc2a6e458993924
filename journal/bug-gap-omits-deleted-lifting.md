# The gap report missed the lifting of a recall

- **Found by** an independent tester (a model), before any release.
- **Symptom.** A backup held a recall, and a gap lost its lifting. `gap-report` did not list that, and `confirm-gap` ran without a warning. The recall was in force again.
- **Cause.** A forked node offers the catalog records that it has. The next placing or lifting deletes both records of a restriction whose lifting is sealed.
- **Fix.** The leader infers the lifting (`LostCatalogChanges.listDeletions`): the restriction is in force, it was placed in the part of the history that the node shares, and the node lacks it.
- **Extended in 0.8.0.** The same rule finds a reinstatement and a dropped index. A node's offer now has its own restores, so the rule also holds for a backup from before an earlier gap. Without them, such a node may never have had the restriction, and a false report would make an admin lift a valid recall.
- **Cost.** One optional field in the offer, and one scan of the revocations for each forked node. The report shows an estimate, since the CSN of the deletion is unknown.
- **Not chosen.** Keeping the record of each lifting would grow every node's catalog without a bound.
- **Why the checks missed it.** The simulator draws no recall in its scenarios with gaps.
- **Test.** `RecoveryEnvironmentTest.lostLiftingIsReportedAfterItsRecordsWereDeleted`, `LostDeletionTest`.
