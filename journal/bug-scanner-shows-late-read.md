# The scanner page showed stock that its own write had outdated

- **Found by** an independent tester (a model) of the fix in [bug-dashboard-wrong-facts.md](bug-dashboard-wrong-facts.md).
- **Symptom.** The page said "2 available" after both were reserved, if the read was answered after the click on Reserve.
- **Cause.** The write cleared the line, and the open read set it again.
- **Fix.** The page drops the answer of a read that another read or a write has followed.
- **Gap of that fix,** which an independent tester (a model) of the clients found. A read that began after a write, and before its acknowledgement, lacked the write and stayed on the page.
  The line now says that it may lack saved writes, and is read again once all are acknowledged. Waiting for them instead would stop every read behind a blocked write.
- **Cost.** One more read in that case.
- **Why the checks missed it.** The browser check waited for each read.
- **Test.** `checkLateReadIsDropped` and `checkReadIsRepeatedAfterAcknowledgement` in `check-example.ts`.
