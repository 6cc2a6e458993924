# After an override, no write committed until a running backup had ended

- **Found by** an independent tester (a model), on real processes with a slowed backup, before any release. [The record of an override's generation](bug-unseen-override-generation-is-reused.md) caused it.
- **Symptom.** In a fleet without witnesses, the leader was writing a scheduled backup when the group lost its quorum. It led again after `override-restart-rule`, but admitted no write until that backup had ended, which takes hours for a large store.
- **Cause.** Admission waits for the generation's file, and its task was queued behind the backup on the schedule's loop.
- **Fix.** That task has a loop of its own, which starts at its first use.
- **Cost.** One thread after such an override.
- **Test.** `RestorePlanTest.overrideWithoutWitnessesDoesNotWaitForARunningBackup`.
