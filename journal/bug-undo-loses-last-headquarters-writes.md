# An undo lost the writes that headquarters committed in its last second

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The operator stopped the five members with SIGTERM and restored with `--undo`. Of 104 writes at headquarters, the last 13 were gone; only their CSNs showed, in `missing_csns`.
- **Cause.** Only the leader appended to the archive, once a second, and not when it stopped. No site holds headquarters' writes.
- **Fix.** Every member appends what it has applied when it stops in order, since the leader may stop first. A follower appends nothing if its log starts after the archive's end.
- **Cost.** A stop waits up to 2 s for the archive, and does not catch up a larger lag. A member that never led gets a directory there.
- **Why the checks missed it.** The simulator's members crash, and its exact comparison waits for the archive first.
- **Test.** `ArchiveAtStopTest`.
