# A conflict that a library reported as `deferred` was rejected, and not listed

- **Found by** an independent tester (a model) of the clients' history, in both libraries. No release has it.
- **Symptom.** The first node's reply to a conflicting scan was slow, and the hedge to the next node was lost. The worker was told `deferred`. The scan was rejected with `changed: false`, and no exception listed it.
- **Cause.** The hedge could have left another copy, so the library replaced the conflict by `deferred`. The node had logged the conflict as told, and a verdict that equals the told prediction is not listed.
- **Fix.** The libraries treat such a reply as lost, and resend the batch without `attempt`. The node then confirms or withholds the conflict or the choice, and logs what it has answered. The outboxes' own state for withheld predictions is gone. Java's `sendWrite` resends too.
- **Cost.** One more round trip for a conflict or a choice after an unanswered attempt. Before the upgrade is finalized, a node withholds no choice, so the library then reports it, as release 0.7.0 did.
- **Limit.** If that resend of `sendWrite` fails, it returns `deferred` and no node knows. A conflict with `reject` is still reported as `deferred` after a hedge, and is not listed, like every rejection with that policy.
- **Tests.** `DeviceScenarios.conflictThatIsDeferredAfterAHedgeIsListed`, the Java client's `DefaultConflictTest`, and `default-conflicts.test.ts`.
