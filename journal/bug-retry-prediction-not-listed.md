# A retry was told a prediction that no log had

- **Found by** an independent tester (a model) of the whole system under load: 35 such retries in 10 runs.
- **Symptom.** A reply was lost, a peer's writes changed the view, and the retry got the new prediction. A write that was told `applied` was rejected, one that was told a binding `conflict` committed, and neither was listed.
- **Cause.** A retry was answered from the view, but the commit group compares a verdict only with the prediction that was logged at acceptance. Only that one binds, too.
- **Fix.** If a reply's prediction is not the logged one, the node logs a copy of the write with it, and waits for two disks (`AcceptanceQueue.logPrediction`). The copy follows the first causally, so it is always a duplicate, and is compared like any other. A conflict that arose after acceptance is reported as `deferred` for a write with `on_predicted_conflict: reject`, in look-ups and streams too.
- **Alternatives.** The first fix answered `deferred` whenever the prediction had changed. It passed the tester's script, but a write that was logged as a conflict and answered `deferred` was then rejected without an exception, unlike every other deferred write. It also hid a known conflict from the scanner.
- **Cost.** One more tentative write and one CSN for each such retry. Predictions in look-ups and streams stay advisory, since logging them would make reads write.
- **Why the checks missed it.** `VerdictAudit` exempted every write that was sent twice, and compared only successes with rejections. It now compares every reply's outcome and result with the verdict.
- **Test.** `ReportedPredictionTest.overturnedPredictionOfARetryIsListed` and `conflictThatAroseAfterAcceptanceIsNotReportedAsBinding`.
  A review suspected that a second retry, which logs no copy, is acknowledged before the first one's is on two disks. It waits for the whole view: `secondRetryAlsoWaitsForTheFirstOnesPredictionToReachTwoDisks`.
