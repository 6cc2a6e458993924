# A damaged witness stayed full for good

- **Found by** an independent tester (a model) of the operator's tools, on real processes.
- **Symptom.** A witness's log uses 56% of its disk, and is damaged. The witness then copies the log again, becomes `full`, and never counts. The loss of a second witness would stop all verdicts.
- **Cause.** It kept `witness-log.damaged` until it was intact, which needs room for a second copy.
- **Fix.** A witness that is full and not intact deletes the damaged copy, if a leader is connected. Without a leader the copy stays, since it could be the last one of some commits.
- **Cost.** None.
- **Test.** `WitnessStorageTest.damagedLogMakesRoomForItsReplacement`.
