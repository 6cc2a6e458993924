# A conflict was reported although the device had not stored it

- **Found by** an independent tester (a model), by reading. Another reproduced it in both libraries' unit tests, and not on a real disk.
- **Symptom.** The device's disk filled between a submission and its reply. The worker was told `conflict`, but later resends lacked `after_conflict`, so a copy at another site could commit.
- **Cause.** The libraries withheld an unstored conflict only for `"on_predicted_conflict": "reject"`, although a conflict now binds by default.
- **Fix.** They store the conflict before the acknowledgement. If that fails, they resend the batch once with `list`, since the worker is not told. If it fails again, they report `deferred`.
- **Tests.** `conflictThatCannotBeStoredIsListedAndDeferred` and `conflictThatIsStoredAtTheSecondAttemptIsReported` in the Java client's `DefaultConflictTest`, and `default-conflicts.test.ts`.
- **Cost.** One more request after such a failure. The rejection is listed even if the second attempt stores the conflict and reports it.
