# The TypeScript client repeated `onVerdict` after an orderly close

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The manual's example, `await write.verdict; await session.close()`, got each verdict again at its next start.
- **Cause.** The promise resolved before the write left the outbox, and the removal was skipped once the session was closing.
- **Fix.** `close` removes the writes whose callback has returned. It does not wait for a running callback, which may itself await `close`.
- **Cost.** `close` takes one more turn of the event loop, and may sync twice.
- **Why the checks missed it.** The tests waited for an empty outbox before they closed it.
- **Test.** "closing right after a verdict does not repeat its callback" in `write-identity.test.ts`.
