# A late report lost the writes of a session with over 512 gaps

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** Of 1,200 committed receipts, 1,112 came back.
- **Cause.** Each unreported sequence opened a range, and the session's record closed the oldest beyond 512. A late write's `requires` could also have left the window of outcomes.
- **Fix.** Recovered writes close no range by that limit, and a write that had committed counts its decided requirements as met.
- **Cost.** Such a session's record has a few bytes for each gap until the report arrives.
- **Why the checks missed it.** No simulated session alternated between sites so often.
- **Test.** `RecoveryOrderTest.lateReportFillsAnyNumberOfGaps`.
