package io.oxbow.replication.snapshot;

/**
 * How far a transfer has come. The total size is unknown, since a sender never scans ahead.
 *
 * @param csn the CSN that the ranges are being brought to
 * @param stagedBytes the compressed chunks received, in earlier attempts too
 * @param stagedRecordCount the records and deletions in those chunks
 * @param completePartitionCount the partitions that are wholly at {@code csn}
 */
public record SnapshotProgress(
    long csn,
    long stagedBytes,
    long stagedRecordCount,
    int completePartitionCount,
    int partitionCount) {
  static final SnapshotProgress NONE = new SnapshotProgress(0, 0, 0, 0, 0);
}
