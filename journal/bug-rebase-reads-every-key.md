# After a snapshot, a rebase read every key of the tail

- **Found by** a developer (a model), in [a storm of 30 real sites](fleet-warehouse.md#a-tenth) across machines.
- **Symptom.** Nodes that returned from behind the truncated log showed no new CSN, and so no verdict, for 10 to 23 s. The commit group was mostly idle.
- **Cause.** A snapshot listed its changed keys only up to 1 MiB, and a queue of commits that overflowed forgot all of them. The rebase then read each key of 400,000 writes from the store, on the main loop.
- **Fix.** Both keep a bit for the hash of each changed key (`ChangedKeys`). The rebase still scans the tail, but reads only the keys whose bit is set, and the internal ones. A snapshot that replaces a range, or was resumed from disk, still does not know its keys.
- **Tests.** `ScopedViewTest.unlistedChangesReadOnlyTheKeysThatMayHaveChanged` counts the reads, and `ChangedKeysTest` the false matches. Both use the new interface, so neither ran before the fix. The random histories and the snapshot tests now use the hashes, and the simulator draws a queue that overflows.
- **Gain.** Not measured by itself. Five of eight thread dumps within a rebase had been in that scan, and two of 64 were in the whole fleet's run with the fix.
- **Cost.** 1 MiB for each such queue or snapshot. Hashing the keys of a full queue runs on the main loop.
