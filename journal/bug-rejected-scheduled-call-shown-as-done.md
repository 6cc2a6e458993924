# A rejected scheduled call was explained as "Done as requested"

- **Found by** an independent tester (a model) of the freight fixes.
- **Symptom.** The explanation of `scheduled_call_rejected` started "Done as requested", and only its last sentence said that the call was rejected.
- **Cause.** The write that runs a scheduled call applies even if the call is rejected, since it deletes the call's record. The text followed that outcome.
- **Fix.** With this cause, the text starts "Not done".
- **Cost.** None.
- **Why the checks missed it.** They asserted only the exception's code.
- **Test.** `ExceptionApiTest.rejectedScheduledCallIsNotExplainedAsDone`.
