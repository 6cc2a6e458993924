package io.oxbow.consensus;

import static io.oxbow.runtime.SettingRanges.checkRange;

/**
 * Limits and timeouts of the replicated log.
 *
 * @param leaderTimeoutMillis silence after which followers start an election and a link is
 *     reopened; heartbeats, retries and request timeouts are derived from it
 * @param retentionBytes applied entries are truncated while the log is larger than this
 * @param retentionMillis applied entries are truncated once they are older than this
 * @param segmentBytes the size of a log file, which is the unit of truncation
 * @param cacheBytes recent commands that stay on the heap; older ones are read from disk
 * @param maxBatchBytes commands in one message or delivery; a larger command travels alone
 * @param maxUnacknowledgedBytes delivered commands that the state machine has not acknowledged
 * @param maxPendingEntries entries that are appended and not committed; the same on all members
 * @param markerIntervalEntries entries between Raft's marker snapshots
 * @param checkpointChunkBytes the unit of checkpoint transfer
 * @param checkpointBytesPerSecond the rate at which a member downloads a checkpoint
 */
public record ConsensusSettings(
    int leaderTimeoutMillis,
    long retentionBytes,
    long retentionMillis,
    int segmentBytes,
    long cacheBytes,
    int maxBatchBytes,
    long maxUnacknowledgedBytes,
    int maxPendingEntries,
    int markerIntervalEntries,
    int checkpointChunkBytes,
    long checkpointBytesPerSecond) {

  public static final ConsensusSettings DEFAULTS =
      new ConsensusSettings(
          1_000,
          2L << 30,
          24 * 3_600_000L,
          32 << 20,
          64 << 20,
          4 << 20,
          32 << 20,
          4_096,
          8_192,
          1 << 20,
          200L << 20);

  public ConsensusSettings {
    checkRange("leaderTimeoutMillis", leaderTimeoutMillis, 100, 600_000);
    checkRange("retentionBytes", retentionBytes, 0, Long.MAX_VALUE);
    checkRange("retentionMillis", retentionMillis, 0, Long.MAX_VALUE);
    checkRange("segmentBytes", segmentBytes, 1 << 10, 1 << 30);
    checkRange("cacheBytes", cacheBytes, 0, Long.MAX_VALUE);
    checkRange("maxBatchBytes", maxBatchBytes, 1, 32 << 20);
    checkRange("maxUnacknowledgedBytes", maxUnacknowledgedBytes, 1, Long.MAX_VALUE);
    checkRange("maxPendingEntries", maxPendingEntries, 4, 1 << 20);
    checkRange("markerIntervalEntries", markerIntervalEntries, 4, 1 << 20);
    checkRange("checkpointChunkBytes", checkpointChunkBytes, 1, 32 << 20);
    checkRange("checkpointBytesPerSecond", checkpointBytesPerSecond, 1, Long.MAX_VALUE);
  }
}
