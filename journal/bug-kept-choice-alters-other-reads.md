# A call that kept its choice altered its other reads and counts

- **Found by** an independent tester (a model), on a cluster, after the [fix for hidden records](bug-kept-choice-uses-hidden-records.md).
- **Symptom.** A cut site's call took the most urgent job, and stored the id of the oldest. After headquarters had added a job, it stored the id of the taken one. Another call deleted two jobs, and stored whether the queue was drained. After headquarters had deleted one of them, it stored `drained` with two jobs left. Neither was listed.
- **Cause.** The runs that [keep a choice](choices.md) put the predicted records first in every read that covers them, not only in the one that selected them. The second case came from the previous fix: a pinned list could be shorter than the list of the true run.
- **Fix.** Such a run does not count if two different reads cover one predicted record, and the procedure uses the records of several reads. The call then needs a variable to pin. A list is pinned only if it has as many records as in the true run.
- **Limit.** Within one read, the predicted records still come first, so a result that lists the range has that order. A filter that compares a record with the others counts as a ranking: the call keeps its record even if a new one would now exclude it. Such a condition belongs in `check`.
- **Cost.** Write format 6. After a concurrent change of the range, these calls are rejected with `choice_unavailable`, even if their second read did not depend on the order.
- **Test.** `KeptChoiceValuesTest`. Five of its cases failed without the fix.
