# A write that was answered `deferred` was rejected without an exception

- **Found by** simulator seed 40, once `VerdictAudit` compared every reply with its verdict.
- **Symptom.** A roaming scanner resent a write with `on_predicted_conflict: reject` at a second site, and was told `deferred`. The write was rejected, and no list had it.
- **Cause.** The node logged a conflict and withheld it. While the reply waited for its confirmation, the mark of the first site's commit removed the copy from the view. The node looked in the view for the write to log as `deferred`, and found none. It had no verdict for the reply either, since that belongs to the other replica set. Any retry that waited behind a later write of its batch could lose its prediction in the same way.
- **Fix.** `WriteReplyCollector` keeps the logged copy from the moment that it takes a prediction. It logs the reply's prediction unless the node has the verdict, which then replaces it.
- **Cost.** One more duplicate in that race. If even the mark expires during the wait, the reply is `outcome_unknown`.
- **Why the checks missed it.** The audit exempted writes that were sent twice, and the directed tests decided the write before or after the request.
- **Test.** `ReportedPredictionTest.conflictThatAnotherSiteDecidesWhileItIsWithheldIsListed`.
