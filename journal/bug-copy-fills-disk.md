# A local copy that did not fit left no space for scans

**How it showed.** After a copy of 3 MB had failed on a disk of 2 MB, no submission succeeded, also after a restart.

**Cause.** A copy uses the outbox's container, which keeps its partial spare file after a failure, because an outbox wants that space. The TypeScript store also reserved a second copy's size.

**Fix.** A copy has no spare file, and a change of it fails unless 1 MiB stays free.

**Test.** `DeviceFilesTest.logKeepsNothingThatWouldTakeTheReservedSpace`, and its twin in `local-copy.test.ts`.
