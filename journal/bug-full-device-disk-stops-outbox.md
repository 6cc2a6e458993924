# An outbox that filled its disk stopped sending

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After offline submissions had filled a disk of 256 KiB, the Java client sent 119 of 433 writes, and the TypeScript client 1 of 495. A restart did not help.
- **Cause.** Sending a batch and removing a write each need an append first, and compaction needed room for a second copy.
- **Fix.** The temporary file of a compaction now exists in advance, and is larger than the log. A submission fails unless it can grow that file too. Any other change whose append fails is stored by a compaction,
  which overwrites that file in place, so no other program can take its blocks.
- **Rejected.** A reserve of fixed size runs out in a backlog with many refusals, each of which is a record.
- **Cost.** An outbox takes twice its size plus up to 32 KiB, and each byte of growth is also written once as zeros, without a sync. On a full disk a change may rewrite the whole file.
- **What remains.** A file system that copies on write or compresses gives no such reservation, and neither does IndexedDB. An outbox that an earlier release has filled needs free space of its own size once.
- **Why the checks missed it.** The tests made a submission fail, but never a later append.
- **Test.** `DeliveryTest.outboxThatCannotGrowStillSendsAndFinishesItsWrites`, `OutboxTest.spaceForARewriteIsReservedBeforeAndAfterACompaction`, and "a file that cannot grow takes no write" in `file-store.test.ts`.
