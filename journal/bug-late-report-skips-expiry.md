# A late report skipped the expiry of a reservation in the backup

- **Found by** an independent tester (a model) of restores.
- **Symptom.** The reservation and the pick that had followed the expiry were rejected.
- **Cause.** The scheduler had run `announce_expiry` again. The id of the call that it scheduled came from the scheduler's write, so the reported run named a call that did not exist.
- **Fix.** From write version 3, the ids that a scheduled call creates derive from that call's id.
- **Cost.** None.
- **Why the checks missed it.** No seed has both scheduled calls and a late site.
- **Test.** `RecoveryEnvironmentTest.lateReportRunsTheExpiryOfAReservationInTheBackup`.
