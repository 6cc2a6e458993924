# A conflict is reported although the device has not stored it

- **Found by** an independent tester (a model), by reading. Another reproduced it in both libraries with a mock store, and not on a real disk.
- **Symptom.** The device's disk fills between a submission and its reply. The worker is told `conflict`, but later resends lack `after_conflict`, so a copy at another site can commit.
- **Cause.** The libraries withhold an unstored conflict only for `"on_predicted_conflict": "reject"`, although a conflict now binds by default.
- **Still open.** They should resend the batch once with `list`, since the worker is not told, and report `deferred` if the conflict still cannot be stored.
- **Test.** The Java client's `DefaultConflictTest.conflictThatCannotBeStoredIsDeferred` is expected to fail.
