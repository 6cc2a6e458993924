# A gap drops the cause of a listed rejection

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A binding conflict was listed as `conflict_outdated`. After a restore with a gap it stayed rejected and listed, but without that cause, so the supervisor no longer sees that it would have succeeded. This needs a second copy without a prediction, as `list` or a `deferred` reply logs. A write with one copy kept its cause.
- **Cause**, by reading. The resubmission repeats the rejection without running the write. The second copy then lists it, and `ExceptionWriter.restoreException` leaves an existing entry alone.
- **Open.** That method could add the lost causes to the entry. This changes the execution of a stored command, and the entry's version tells a later gap whether it belongs to a duplicate. No fix has been tried.
- **Test.** `ExceptionIdentityTest.recoveryKeepsTheCauseOfARejectionThatHasASecondCopy`, which is expected to fail.
- **Cost.** None so far.
