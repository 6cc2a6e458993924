# After a second restore, a log consumer missed writes for good

- **Found by** an independent tester (a model) of backup and restore.
- **Symptom.** A first restore went back to receipt 2, and the consumer followed it. A second went back to receipt 8. The consumer never got receipts 3 to 8.
- **Cause.** A cursor of the abandoned generation was given the new generation's fork point, although its own history had left earlier. A test asserted that answer.
- **Fix.** The new history does not know where an abandoned generation forked, so it answers `fork_csn` 0, which is safe for any consumer. The consumer's own copy does know:
  the mirror drops that generation's writes and continues after the last one that it keeps. It also takes a write out of `oxbow_lost_writes` when it comes back.
- **Rejected.** The archive has the fork points of abandoned generations, but a restore may have no archive.
- **Cost.** A consumer that only follows `fork_csn` reads the retained log again after two restores of one backup.
- **Test.** `HistoryForkTest.refusesACursorOrTokenBeyondAForkPoint`, and the second restore of `PostgresMirrorTest`.
