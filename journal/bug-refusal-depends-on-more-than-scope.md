# Some refusals were wrong after an unanswered attempt

This bug is fixed in part.

- **Found by** a developer (a model), as the rest of [a fix](bug-refusal-after-roaming.md). Tests with a scripted site and in the simulator show it.
- **Symptom.** A client called `onRefusal` for a write that commits, in two cases:
  - An unanswered attempt was accepted, and the next one at that URL met a lower size limit of a proxy or a node, as at another site.
  - A procedure computes a partition from records. A node refused that partition, the records changed, and a delayed earlier attempt was accepted.
- **Cause.** A refusal answered for the earlier attempts with its URL and validation scope. The scope covers no records, and a size refusal names no scope.
- **Fix.** A 403 that arises while the write runs has the `field` `records`, and answers for no other attempt. A size refusal answers for one only if its own attempt has just fetched the scope.
- **Cost.** After an unanswered attempt, a write with such a 403 is blocked until the application abandons it, and an oversized write takes a status request and one more attempt. Earlier clients ignore the field.
- **Still open.** The limit at that URL is lowered between the attempts, within one site and catalog.
- **Failed attempt.** A 413 answered for no earlier attempt. That ends the open case too. But an oversized write whose request was merely hedged then stayed blocked, although all limits were equal.
  That needs only a slow reply, so it was undone; `UnansweredAttemptTest.sizeRefusalIsFinalAfterAHedgedAttempt` fails with it.
- **Rejected.** A node could accept a write that it predicts as `forbidden`. A resend at another site could then reject a write that its first site had acknowledged.
- **Not built.** A look-up of the write after the 413 would find a copy that has arrived, but not an attempt that has passed the proxy and is still on its way.
- **Tests.** `UnansweredAttemptTest`, `unanswered-attempts.test.ts` and `ValidationScopeTest`. `sizeRefusalUnderALowerLimitIsNotFinal` is expected to fail.
