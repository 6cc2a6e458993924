package io.oxbow.consensus;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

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
 * @param checkpointBytesPerSecond the highest rate at which a member downloads a checkpoint
 */
public record ConsensusSettings(
    @Setting("consensus.leader_timeout_millis") int leaderTimeoutMillis,
    @Setting("consensus.retention_bytes") long retentionBytes,
    @Setting("consensus.retention_millis") long retentionMillis,
    @Setting("consensus.segment_bytes") int segmentBytes,
    @Setting("consensus.cache_bytes") long cacheBytes,
    @Setting("consensus.max_batch_bytes") int maxBatchBytes,
    @Setting("consensus.max_unacknowledged_bytes") long maxUnacknowledgedBytes,
    @Setting("consensus.max_pending_entries") int maxPendingEntries,
    @Setting("consensus.marker_interval_entries") int markerIntervalEntries,
    @Setting("consensus.checkpoint_chunk_bytes") int checkpointChunkBytes,
    @Setting("consensus.checkpoint_bytes_per_second") long checkpointBytesPerSecond,
    GateSettings gate) {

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
          4L << 30);

  public ConsensusSettings {
    checkRange("consensus.leader_timeout_millis", leaderTimeoutMillis, 100, 600_000);
    checkRange("consensus.retention_bytes", retentionBytes, 0, Long.MAX_VALUE);
    checkRange("consensus.retention_millis", retentionMillis, 0, Long.MAX_VALUE);
    checkRange("consensus.segment_bytes", segmentBytes, 1 << 10, 1 << 30);
    checkRange("consensus.cache_bytes", cacheBytes, 0, Long.MAX_VALUE);
    checkRange("consensus.max_batch_bytes", maxBatchBytes, 1, 32 << 20);
    checkRange("consensus.max_unacknowledged_bytes", maxUnacknowledgedBytes, 1, Long.MAX_VALUE);
    checkRange("consensus.max_pending_entries", maxPendingEntries, 4, 1 << 20);
    checkRange("consensus.marker_interval_entries", markerIntervalEntries, 4, 1 << 20);
    checkRange("consensus.checkpoint_chunk_bytes", checkpointChunkBytes, 1, 32 << 20);
    checkRange(
        "consensus.checkpoint_bytes_per_second", checkpointBytesPerSecond, 1, Long.MAX_VALUE);
  }

  /** Creates settings with the default {@link GateSettings}. */
  public ConsensusSettings(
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
    this(
        leaderTimeoutMillis,
        retentionBytes,
        retentionMillis,
        segmentBytes,
        cacheBytes,
        maxBatchBytes,
        maxUnacknowledgedBytes,
        maxPendingEntries,
        markerIntervalEntries,
        checkpointChunkBytes,
        checkpointBytesPerSecond,
        GateSettings.DEFAULTS);
  }

  public ConsensusSettings withGate(GateSettings gate) {
    return new ConsensusSettings(
        leaderTimeoutMillis,
        retentionBytes,
        retentionMillis,
        segmentBytes,
        cacheBytes,
        maxBatchBytes,
        maxUnacknowledgedBytes,
        maxPendingEntries,
        markerIntervalEntries,
        checkpointChunkBytes,
        checkpointBytesPerSecond,
        gate);
  }
}
