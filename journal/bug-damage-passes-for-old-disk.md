# Damage to the end of a log passes for an old disk

**Open.** Known from the [design of the storage](storage.md#limits-of-damage-detection).

- **Symptom.** A node whose newest log segment was deleted starts without a report. So does one whose last 17 synced groups were damaged during a power loss. Replication restores what other nodes hold, but a `single_disk` write there is gone.
- **Cause.** Nothing outside a log's last segment records where the log ends, and the sync mark is durable only at every 17th group.
- **Why it is open.** The fix changes the log's format, and a durable mark for each group doubles the syncs of an acknowledgement.
- **Test.** `SegmentLogFaultTest.detectsAMissingNewestSegment` is expected to fail.
