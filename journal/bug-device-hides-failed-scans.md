# A device let scans fail or wait unseen

- **Found by** two independent testers (models), with both libraries and the example page.
- **Symptom.** A queued scan was rejected, or refused at another site, and no supervisor saw it. An acknowledged scan stayed blocked after its disk was lost and its version closed. In the example, a second session name hid the first one's scans, a rejection could be below the screen, and a tentative conflict looked like a grant.
- **Cause.** A node could not tell a scan whose worker had heard the answer from one that had waited, nor an only copy from a resend. The page let each sign-in choose its outbox.
- **Fix.** Every first attempt has `"attempt": "first"`, and a write that has waited has `"on_predicted_conflict": "list"`. An acknowledged write is resent with `on_refusal` too. A resumed write that a site forbids and cannot list is blocked, and commits when the device returns. The page keeps its first session name, keeps a tentative conflict or partial grant as a notice, and scrolls a new notice into view.
- **Cost.** One more sync for a write that is answered `conflict`. After a hedge, a conflict or a choice [needs the node's confirmation](bug-client-deferred-conflict-is-not-listed.md).
- **Limit.** The page does not look for outboxes that its earlier version opened under other names.
- **Tests.** `DefaultConflictTest`, `QueuedWriteTest`, `default-conflicts.test.ts`, `DeviceScenarios.queuedConflictsAndCallsCarriedToASiteWithoutTheRightAreListed` and `check-shared-device.ts`.
