# A procedure change stranded queued scans

- **Found by** a pilot user (a model).
- **Symptom.** A procedure gained a required parameter while a device was offline. Its queued scan was refused, or blocked with all scans behind it, despite `--keep-previous-open`. No supervisor saw it.
- **Cause.** A call without a version always ran the latest, and the Java client could not name one. A refusal reached only the device. It blocked the scan if the application had restarted,
  because the outbox records an attempt before it connects, and a resumed attempt may be anywhere.
- **Fix.** A call runs the newest open version that accepts it, and so does a supervisor's retry. Both clients can name a version. A refused write that has waited, or that would block,
  is resent with `"on_refusal": "submit"`. The node logs it as deferred with its refusal, and the commit group rejects and lists it.
- **Tests.** `QueuedCallTest`, `QueuedWriteTest`, `queued-writes.test.ts` and `DeviceScenarios.queuedCallsRunAnOpenVersionOrAreListed`.

## Options for listing a refusal

| Option | Result |
| --- | --- |
| The client reports it with a new built-in procedure, and skips the write | Needs a new stored format, and cannot say whether an unanswered attempt commits. The supervisor could not retry it |
| Every refusal becomes a rejection | A mistyped quantity would get its answer only after a cut has healed, and typing errors would fill the list |
| The refused write goes to the commit group under its own id, if it has waited (chosen) | A rejected deferred write is already listed. The id is decided once, whichever copy commits first |

"Has waited" means an event, not a duration: a restart, a failed round of attempts or a change of principal. A duration would make the callback depend on the machine's load.

**Wrong guesses.** The first version logged the call without its refusal, since the executor checks every write again. An independent tester (a model) showed that it does not:
canonical names and the existence of a partition are checked only on acceptance, so a booking of the dock `"D0 "` committed. The write now carries the refusal, and every execution repeats it.

The first version also submitted a call in another site's partition. A restored copy of an outbox that is carried to another site could then reject a write that its own site had acknowledged.
A node now submits a forbidden call only if its site once had the right. A scan that is carried away before any node has it is therefore still refused on the device, and not listed.

**Limit.** An acknowledged write is never submitted in this way. If its only disk is lost and its version is closed before the resend, it is blocked and reported to `onError`.
