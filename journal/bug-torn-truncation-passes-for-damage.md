# A power loss within a truncation passed for damage

- **Found by** an independent tester (a model), who attacked the [trailers of the logs](bug-damage-passes-for-old-disk.md) before the release.
- **Symptom.** A former leader loses power while it removes its uncommitted entries. At its next start it reports a damaged Raft log, sets that aside and counts as a member with an old disk. The power loss was emulated in `ftruncate`, on real nodes.
- **Cause.** A file system can zero the rest of the last block before the new size is durable, as XFS does. The truncation had lowered the sync marks first, but the old trailer still said that the zeroed records were synced.
- **Fix.** A truncation erases the trailer, and the sync of the first mark makes that durable.
- **Cost.** One write of 20 bytes for each truncation of a suffix, and no sync.
- **Test.** `SegmentLogFaultTest.powerLossWithinATruncationIsNoDamage` failed before. The simulated disk truncates atomically, so no seed has this fault.
