# Other sites' writes ran without those of a held replica set

- **Found by** an independent tester (a model) of the recovery's fixes.
- **Symptom.** One node was down, and one session had written at headquarters and then at a site. Committed reservations of another site were rejected, although every write had been reported.
- **Cause.** The [hold across sets](bug-late-site-reorders-roaming-session.md) stopped only the writes of that session's set.
- **Fix.** It also stops each later write that shares a partition with a stopped one, and the rest of its set. No set is released before the replay if any report may wait.
- **Cost.** Through a shared partition, one missing node can hold the whole fleet, until it reports or is replaced, or the admin passes `--wait-seconds 0`.
- **Why the checks missed it.** The seeds with late sites accept a changed verdict that is listed.
- **Test.** `RecoveryOrderTest.writeOfAThirdSetWaitsForTheHeldWriteThatItRead`.
