# An import resent an acknowledged chunk without its observations

- **Found by** an independent tester (a model) of the freight rules.
- **Symptom.** An isolated node acknowledged an import of 10 units, and was killed. Another site had reserved 10 meanwhile. The command failed over, and the second copy erased that reservation's effect, unlisted.
- **Cause.** The [fix for resent writes](bug-resent-write-observes-again.md) changed the clients' sessions, and the importer sends its batches itself.
- **Fix.** It keeps each chunk's first observations until the verdict. `WriteBody` has the field, so other callers of `sendBatch` can do the same.
- **A second command** kept nothing of the first, and so had the same fault. `ObservationFile` now saves the observations under `$XDG_STATE_HOME` until the verdicts, and a rerun sends them. A batch's first attempt waits only 1 s for its verdicts, since an acknowledgement that is still waiting cannot be saved.
- **A rerun without that file**, from another machine or after an interruption within that second, still observed anew. `SiteClaims` now records in the [fleet's ledger](bug-import-ledger-is-local.md) that a site may hold the import's writes, before it sends any. A rerun without the acknowledgements must go to that site while its nodes reach each other, where it meets the first copy. Anywhere else it is refused before it sends anything. The claim ends with the verdicts, or when the site is retired.
- **What remains.** The claim needs a finalized fleet, and expires after 7 days. Within one run, a lost acknowledgement is the [limit of every client](bug-resent-write-observes-again.md).
- **Cost.** A batch that takes over 1 s to commit is sent to its node twice, with one synced file write. An import with `--overwrite` or `--procedure` takes one more commit at headquarters, and three at a site. A rerun from another machine waits for the first run's site.
- **Tests.** `ChunkUploaderTest`, `CommandLineTest.rerunOnTheSameMachineKeepsAReservation`, and `rerunOnAnotherMachineKeepsAReservation`, which was an expected failure.
