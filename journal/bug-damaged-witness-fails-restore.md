# One damaged witness failed a restore

- **Found by** an independent tester (a model) of the operator's tools, on real processes.
- **Symptom.** The group is lost, and one witness has damage that it has not found yet. The other two are intact. After a minute the restore failed with "no witness has sent entry 12 within 60000 ms".
- **Cause.** The witness answered the survey, and stopped at the first read. `RestorePlan` kept that survey. It reads one entry from each witness to compare them, and it follows the longest log, so it needed that witness.
- **Fix.** After such a timeout, the plan surveys the witnesses once more, before or after the claim. It continues if two are intact and the set of usable witnesses has changed. Without two it still fails, so `--accept-gap` does not give up a last witness that fails.
- **Cost.** Such a restore still waits for the minute. If the replay had begun, it copies the backup and replays again. No format or protocol changes.
- **Test.** `WitnessFailureRestoreTest`. The simulator's random seeds and `torture` do not have this trigger.
