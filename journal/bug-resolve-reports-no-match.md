# After a lost reply, resolving exceptions reported that none matched

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `oxbow exceptions resolve` said "has no exceptions that match", although it had resolved them.
- **Cause.** The client repeated the request at the next node, which found nothing left, and returned that reply as if it were the only one.
- **Fix.** Both clients report an unknown outcome if a reply changed nothing and another attempt is unanswered.
- **Cost.** None.
- **Why the checks missed it.** They covered only a refusal after a lost reply.
- **Tests.** `RepeatedRequestTest.repetitionThatChangesNoExceptionHasAnUnknownOutcome` and its counterpart in `unanswered-attempts.test.ts`.
