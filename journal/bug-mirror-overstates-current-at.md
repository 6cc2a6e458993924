# After a pause, the mirror's `current_at` was too late

- **Found by** two independent testers (models), one by reading and one with `SIGSTOP`.
- **Symptom.** For one transaction, the table lacked a commit from 5.7 s before `current_at`.
- **Cause.** A page was dated at its arrival, and its age was subtracted from the time at which the statement reached PostgreSQL. A delay of either made the time later.
- **Fix.** A member's answer covers every commit from before the request, so the page has the request's time. `LogReader` reports that, since it requests pages in advance. The mirror converts it with the server's time in the previous reply, which a delay can only make earlier.
- **Cost.** The lag now includes a request's wait for a commit. That wait is 0.5 s in place of 1 s, so an idle table has two transactions a second.
- **Test.** `MirrorDatabaseTest.currentAtPrecedesEveryMissingCommit`.
