# Each retry of a write whose prediction had changed added a copy to the tail

- **Found by** a review (by a model), and reproduced in the simulator. It came with the fix in [bug-retry-prediction-not-listed.md](bug-retry-prediction-not-listed.md).
- **Symptom.** Ten retries of one write made eleven tentative writes. Only `site.tail_quota_bytes` bounded that.
- **Cause.** A reply's prediction was compared with the first copy's, and not with those of the copies since.
- **Fix.** A node keeps the digests of the last 16,384 such copies, and logs none twice. A write then has one copy for each different prediction and run of a node.
- **Cost.** About 2 MiB of heap when all digests are in use.
- **Why the checks missed it.** The test retried once.
- **Test.** `ReportedPredictionTest.repeatedRetriesLogTheirPredictionOnce`.
