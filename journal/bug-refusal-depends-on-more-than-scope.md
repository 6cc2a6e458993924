# Some refusals were wrong after an unanswered attempt

- **Found by** a developer (a model), as the rest of [a fix](bug-refusal-after-roaming.md). Tests with a scripted site and in the simulator show it.
- **Symptom.** A client called `onRefusal` for a write that commits, in two cases:
  - An unanswered attempt was accepted, and the next one at that URL met a lower size limit of a proxy or a node, as at another site.
  - A procedure computes a partition from records. A node refused that partition, the records changed, and a delayed earlier attempt was accepted.
- **Cause.** A refusal answered for the earlier attempts with its URL and validation scope. The scope covers no records, and a size refusal names no scope.
- **Fix.** A 403 that arises while the write runs has the `field` `records`. Neither it nor a 413 answers for another attempt. The clients refuse a write above one protocol-wide size, 3.5 MiB, before any attempt.
- **Cost.** After an unanswered attempt, a write with such a 403, or above a proxy's lower limit, is blocked until its verdict arrives or the application abandons it.
- **Failed attempts.** First a 413 answered for no earlier attempt, without the check in the client. An oversized write whose request was merely hedged then stayed blocked, although all limits were equal.
  Then a 413 answered for one if its own attempt had just fetched the scope. That was wrong when the limit at that URL was lowered between the attempts.
- **Rejected.** A node could accept a write that it predicts as `forbidden`. A resend at another site could then reject a write that its first site had acknowledged.
- **Not built.** A look-up of the write after the 413 would find a copy that has arrived, but not an attempt that has passed the proxy and is still on its way.
- **Tests.** `UnansweredAttemptTest`, `unanswered-attempts.test.ts` and `ValidationScopeTest`.
