# After a restart of the application, reads went backwards

- **Found by** an independent tester (a model). The lost `history_forked` was a recorded limit.
- **Symptom.** A worker read 20 units, and after a restart 10 at a node that lagged. After a restore with a gap, a record vanished without a failed call.
- **Cause.** The session token was stored only with a change of a write queue. The `history_forked` that a local copy had met was kept only in memory.
- **Fix.** Each open outbox stores the token and the unreported fork before a read returns, and before a page of a copy is applied. A fork that a write meets is kept for the next read too.
- **Cost.** A read that changes the token costs one synced append to each open outbox. A read that leaves it unchanged, or a client without an outbox, pays nothing. With `FileStore` and a mocked node on a busy machine, the median read took 1.2 to 1.8 ms with a new token, and under 0.2 ms without (three runs of 300 reads each).
- **Limit.** If that sync fails, the read still returns, and `onError` is called.
- **Tests.** `StoredTokenTest`, `stored-tokens.test.ts` and `TokenScenarios.readsStayMonotonicAfterAKill`.
