# A recovery ran an expired write early although its CSN was known

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** A cut site's reservation had got 4 of 10 units, after another site's had taken 6. Their verdicts expired. The recovery ran it first, and rejected the other.
- **Cause.** The [estimate](bug-expired-writes-run-too-early.md) ignored the verdict that the site's exception list still had.
- **Fix.** That verdict's CSN, less 1, is a lower bound of the estimate, for the site's later writes too. A CSN that an earlier recovery gave the write is not used: it would move those behind other sites' writes that had seen them.
- **Cost.** None was measured. A write that no exception or unpredicted verdict shows still runs early.
- **Why the checks missed it.** No test let the verdict of a cut site's write expire after it had differed from the prediction.
- **Test.** `ExpiredOrderTest.writeWithAnUnpredictedVerdictKeepsItsPosition`.
