# An import resent an acknowledged chunk without its observations

- **Found by** an independent tester (a model) of the freight rules.
- **Symptom.** An isolated node acknowledged an import of 10 units, and was killed. Another site had reserved 10 meanwhile. The command failed over, and the second copy erased that reservation's effect, unlisted.
- **Cause.** The [fix for resent writes](bug-resent-write-observes-again.md) changed the clients' sessions, and the importer sends its batches itself.
- **Fix.** It keeps each chunk's first observations until the verdict. `WriteBody` has the field, so other callers of `sendBatch` can do the same.
- **A second command** kept nothing of the first, and so had the same fault. `ObservationFile` now saves the observations under `$XDG_STATE_HOME` until the verdicts, and a rerun sends them. A batch's first attempt waits only 1 s for its verdicts, since an acknowledgement that is still waiting cannot be saved.
- **What remains.** A rerun from another machine, or after an interruption within that second, is a resend whose acknowledgement was lost. It counts the stock as of that moment.
- **Cost.** A batch that takes over 1 s to commit is sent to its node twice, with one synced file write.
- **Tests.** `ChunkUploaderTest` and `CommandLineTest.rerunOnTheSameMachineKeepsAReservation`. `rerunOnAnotherMachineKeepsAReservation` is expected to fail.
