# TypeScript's `retryException` reported a refusal for a retry that committed

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** One node ran the retry, and its reply was lost. The client threw `RefusedError`, which means "no effect", and the reservation committed.
- **Cause.** The request has no idempotency key, but the client failed over as for any other. The second node refused it because of the first attempt. The Java client did not repeat it.
- **Fix.** The call is marked `isNotIdempotent`, so an unanswered attempt ends it with `UnavailableError`. For the calls that are repeated, such as `resolveExceptions`,
  a refusal after an unanswered attempt also becomes `UnavailableError`.
- **Cost.** After that error, the application reads the exception to learn whether the retry ran.
- **Why the checks missed it.** Replies were dropped only in the tests of the outbox's writes.
- **Test.** In `unanswered-attempts.test.ts`, "the retry of an exception is not repeated after a lost reply" and "a call with an effect is not refused after an unanswered attempt".
