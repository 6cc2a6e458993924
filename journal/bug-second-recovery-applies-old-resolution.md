# A second recovery closes an exception with the resolution of its old verdict

This bug is fixed by [resubmission](resubmission.md), and its test passes. The rest describes release 0.6.0. Release 0.5.0 has it too.

- **Found by** an independent tester (a model) of [a fix](bug-undo-drops-recovered-exceptions.md), on real processes.
- **Symptom.** A reservation got 4 units, and its exception was resolved. A recovery gave it 2, and listed it as open. After a second recovery from the same backup, or an undo, the entry has the old resolution.
- **Cause.** An exception's id covers the outcome, but not the result. `ExceptionWriter` indexes a recovered entry by that id if its verdict equals the reported one, which the first recovery had already changed. The old resolution then finds it.
- **Rejected.** Not indexing an entry with the cause `verdict_changed` would also hide it from the resolutions and retries that followed the first recovery.
- **Left to try.** No fix was built. A replayed resolution could skip an entry whose `previous_csn` it names. That changes how a recovery's step executes.
- **Test.** `ExceptionIdentityTest.entryWithAChangedVerdictStaysOpenThroughASecondRecovery`, which is expected to fail.
