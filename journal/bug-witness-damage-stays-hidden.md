# Damage to a witness's log stayed hidden until a restore

- **Found by** an independent tester (a model), by reading. The test reproduced it.
- **Symptom.** A witness with a flipped bit in an old entry reported itself intact. A second fault could follow unnoticed, and a restore tolerates only one.
- **Cause.** A start reads only the log's ends, and the drill reads each entry from one witness.
- **Fix.** Each witness reads its whole log again, ten minutes after its start and an hour after each pass. Damage stops it, and it copies the log from the others at its next start, as for any other read.
- **Cost.** Reads of 8 MiB/s during a pass.
- **Test.** `WitnessStorageTest.witnessFindsDamageToOldEntriesWithoutARead`.
