# A recovery reversed a verdict that had expired with its exception

- **Found by** a review (by a model) of the manual's limits.
- **Symptom.** With a fork point older than 30 days, a rejected write that was predicted to apply ran again. A committed write that was predicted to be rejected was rejected. For a copy at a second site, which has no exception, 7 days sufficed.
- **Cause.** A report took the prediction for the verdict once no exception of its own replica set showed another.
- **Fix.** When such an exception expires, or such a duplicate arrives, the set's partition gets the verdict alone (`replication.UnpredictedVerdicts`). Keeping every verdict until a backup covers it is not needed, since the site's copy of any other write has the outcome. A report also ignores a `duplicate_unverifiable` entry now, which it took for the verdict of the committed write.
- **Cost.** One record with the verdict, for good, for each such write. Exceptions that expired under 0.2.0 are gone.
- **Why the checks missed it.** The restore seeds redraw short retention.
- **Test.** `RecoveryRetentionTest.rejectionOutlivesItsResolvedException`, `commitOfAPredictedRejectionOutlivesItsResolvedException` and `rejectionOfAnUnlistedCopyOutlivesItsVerdict`.
