# A second recovery misorders expired writes of the first

An exact restore keeps this order. So does a gap, [since release 0.8.0](bug-gap-reorders-expired-writes.md). The rest describes release 0.6.0.

- **Found by** an independent tester (a model) of recoveries, on real processes, and with release 0.5.0 too.
- **Symptom.** Site 2 reserves the stock that site 1 has received, and a recovery keeps both writes. Later the reservation's verdict expires, while that of the receipt, or of an earlier write of site 1, stays.
  A second recovery from the same backup runs the reservation first, and rejects it. It is listed only as `unknown`. A backup that was taken after the first recovery holds both writes.
- **Cause.** A remaining verdict has only the CSN of the first recovery. An expired one has only an [estimate](bug-expired-writes-run-too-early.md) from the CSNs of the first commits, unless a remaining verdict precedes it in the log of each node that has it.
  No stored record relates the two generations' CSNs, so all estimates of the earlier one run first.
- **Attempt.** `ReportScan` took no bound from a verdict of a later generation than the write's acceptance, which keeps the expired writes in their mutual order.
  But then each of them ran before every remaining verdict. Both failing tests still failed, and so did `secondRecoveryRunsAnExpiredWriteAfterAnUnexpiredOneOfItsSite`, which passes without the change. The change was undone.
- **Not tried.** A fix needs both CSNs of a recovered write, as in a new version of the verdict runs. A position note (`replication.RecoveryNotes`) for every recovered write would need no new format, but the notes never expire, and three sites store each.
- **Tests.** In `ExpiredOrderTest`, as expected failures: `secondRecoveryKeepsTheOrderAfterAnUnexpiredVerdict` and `secondRecoveryRunsAnExpiredWriteAfterAnUnexpiredOneOfAnotherSite`.
