# A gap lost the details of a rejection

- **Symptom.** A roaming write was rejected through one site, and a second site stored the verdict without its details. If only the second site resubmitted in time, every reader was told that its token may not read the details. The first site's return did not restore them, and listed the verdict as changed.
- **Cause.** The group repeated the withheld reason as if it were the complete one.
- **Fix.** The repeated reason says that a restore lost the details, and the report lists the write as `details_lost`. A later resubmission that has the details stores them in its own set's run, at the history's CSN, and deletes the listing. Look-ups already prefer the complete copy of a verdict.
- **Found later, by the simulator.** The repeated rejection compared only the resubmitted copy's prediction, so `changed` could turn false until the first site returned. It now keeps the change of the verdict that it repeats.
- **What is inherent.** A site must not store what it may not read, so until a site with the details resubmits, no disk that the group can reach has them. Running the write again would give the details of another state, or commit a write whose client has redone the work.
- **A narrower case, fixed in 0.8.0.** If a lagging node of the first site uploaded its copy before that site resubmitted, the set already had a run with the repeated reason, and the details stayed lost. The resubmission now writes that run again under its key. That needs command version 5.
- **Test.** `WithheldRejectionRecoveryTest`.
