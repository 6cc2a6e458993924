# Damage to the end of a log passed for an old disk

- **Found by** the author of the [storage's design](storage.md#limits-of-damage-detection), by reasoning.
- **Symptom.** A node whose newest log segment was deleted started without a report. So did one whose last 17 synced groups were damaged during a power loss. Replication restored what other nodes held, but a `single_disk` write there was gone, unreported.
- **Cause.** Nothing outside a log's last segment recorded that segment, and the sync mark is durable only at every 17th group.
- **Fix.** Each group's write ends with a trailer, which has the position that was durable before it. Recovery searches the rest of the segment for one, and an invalid record below its position is damage. An empty file is renamed after each new segment, and the log must reach the position in its name. A tentative log that has `start-position` and no segment is damaged too.
- **Options that failed.** A durable mark for each group adds a disk request to each acknowledgement. A flag in each group's first record would survive a torn append, but release 0.7.0 could not read it. To that release, a trailer is a torn tail.
- **What remains.** [Limits](limits.md#no-fix-is-possible) has the last append. A power loss just after a new segment can also drop the rename, and the first segment of a Raft log has no marker. Losing that one leaves an old disk, which the restart rule covers.
- **Still open.** If the power loss also tears an append, it can destroy the trailer, and damage to the 16 groups before the last passes for an old disk. That was recorded as a limit. An independent reader (a model) disagrees: the flag of the failed option works once the upgrade is finalized. It was not built. `SegmentLogFaultTest.detectsDamageBeforeTheLastGroupAfterATornAppend` is expected to fail.
- **Cost.** 20 bytes in each synced write, which the next one overwrites, and one unsynced rename for each segment. Truncating a suffix across segments syncs the directory once more. If release 0.7.0 does such a truncation after a downgrade, the next upgrade can start a needless repair. Latency was not measured.
- **Tests.** `SegmentLogFaultTest.detectsDamageBeforeTheLastGroupAfterAPowerLoss`, `detectsAMissingNewestSegment` and `detectsTheLossOfTheOnlyRemainingSegment` failed before. `MissingSegmentTest` shows the repair. The crashes of `keepsSyncedRecordsAndInventsNoneWhereverItCrashes` gave no false report in 1,500 seeds.
