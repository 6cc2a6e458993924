# `sendWrite` and `oxbow write` reported a refusal for a write that committed

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A cut node accepted sequence 2, and its reply was lost. The next node lacked sequence 1 and answered `sequence_gap`, which became `RefusedException`.
- **Cause.** The failover took the first answer, and only the outbox looked at the unanswered attempts. The TypeScript client did the same for changes to exceptions.
- **Fix.** In both clients, a refusal of a request with an effect does not count while another attempt is open or unanswered. The call goes on at the other nodes, and fails as unavailable unless one accepts it or every attempt was refused.
  `sendBatch` treats a write's final error in the same way, and turns a retryable one into `outcome_unknown`. `expired` means that the id was used, so `sendWrite` throws `OutcomeUnknownException` for it.
  `oxbow write` with a given sequence says that a refusal does not cover an earlier command.
- **Cost.** An invalid call that also went to a paused node fails after the request timeout, and as unavailable. The message quotes the refusal.
- **Why the checks missed it.** The simulator and the load driver write only through outboxes.
- **Test.** `UnansweredAttemptTest.callWithoutOutboxIsNotRefusedWhileAnAttemptIsUnanswered`, and "a call with an effect is not refused after an unanswered attempt" in `unanswered-attempts.test.ts`.
