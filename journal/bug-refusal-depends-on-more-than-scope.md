# Two refusals can be wrong after an unanswered attempt

This bug is open.

- **Found by** a developer (a model), as the rest of [a fix](bug-refusal-after-roaming.md). Tests with a scripted site and in the simulator show it.
- **Symptom.** A client calls `onRefusal` for a write that commits, in two cases:
  - An unanswered attempt was accepted, and the next one at that URL meets a lower size limit of a proxy or a node, as at another site.
  - A procedure computes a partition from records. A node refuses that partition, the records change, and a delayed earlier attempt arrives and is accepted.
- **Cause.** A refusal answers for the earlier attempts with its URL and validation scope. The scope covers neither size limits nor records.
- **Failed attempt.** A 413 answered for no earlier attempt. That ended the first case. But an oversized write whose request was merely hedged then stayed blocked until the application abandoned it, although all limits were equal.
  That needs only a slow reply, so it was undone; `UnansweredAttemptTest.sizeRefusalIsFinalAfterAHedgedAttempt` fails with it.
- **Left to try.** With that change, a hedged attempt's own late 413 could answer for it; one whose connection broke would still block. A node could mark the refusal of a computed partition as depending on records, so that it answers for no other attempt. That changes the API.
- **Tests.** `UnansweredAttemptTest.sizeRefusalUnderALowerLimitIsNotFinal` and `ValidationScopeTest.delayedAttemptOfARefusedWriteIsRefusedToo`, which are expected to fail.
