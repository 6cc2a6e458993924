package io.oxbow.replication.snapshot;

import static io.oxbow.runtime.SettingRanges.checkPositive;
import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * The limits of snapshot transfer.
 *
 * @param chunkBytes the uncompressed size at which a chunk ends
 * @param chunkScanBytes the scanned size at which a chunk ends, even an empty one
 * @param scanBytesPerSecond how fast a node scans, for all its receivers together
 * @param concurrentScans how many chunks a node builds at a time
 * @param viewTimeoutMillis how long a sender waits to reach the CSN that a receiver needs
 * @param idleTimeoutMillis how long a view stays pinned without credit or without a link, and how
 *     much longer a sender waits for the flush of a CSN that it has reached, or for any scan to
 *     finish
 * @param maxWindowBytes the most bytes that a receiver lets be in flight
 * @param stagingSyncBytes the most received bytes that a crash makes a receiver fetch again
 */
public record SnapshotSettings(
    @Setting("snapshot.chunk_bytes") int chunkBytes,
    @Setting("snapshot.chunk_scan_bytes") int chunkScanBytes,
    @Setting("snapshot.scan_bytes_per_second") long scanBytesPerSecond,
    @Setting("snapshot.concurrent_scans") int concurrentScans,
    @Setting("snapshot.view_timeout_millis") long viewTimeoutMillis,
    @Setting("snapshot.idle_timeout_millis") long idleTimeoutMillis,
    @Setting("snapshot.max_window_bytes") int maxWindowBytes,
    @Setting("snapshot.staging_sync_bytes") int stagingSyncBytes) {
  private static final int MAX_CHUNK_BYTES = 16 << 20;

  public static final SnapshotSettings DEFAULTS =
      new SnapshotSettings(128 << 10, 1 << 20, 200 << 20, 2, 5000, 30_000, 4 << 20, 256 << 10);

  public SnapshotSettings {
    checkRange("snapshot.chunk_bytes", chunkBytes, 1, MAX_CHUNK_BYTES);
    checkPositive("snapshot.chunk_scan_bytes", chunkScanBytes);
    checkPositive("snapshot.scan_bytes_per_second", scanBytesPerSecond);
    checkPositive("snapshot.concurrent_scans", concurrentScans);
    checkPositive("snapshot.view_timeout_millis", viewTimeoutMillis);
    checkPositive("snapshot.idle_timeout_millis", idleTimeoutMillis);
    checkPositive("snapshot.max_window_bytes", maxWindowBytes);
    checkPositive("snapshot.staging_sync_bytes", stagingSyncBytes);
  }

  /** Returns these settings with every size scaled to {@code chunkBytes}. */
  public SnapshotSettings withChunkBytes(int chunkBytes) {
    return new SnapshotSettings(
        chunkBytes,
        8 * chunkBytes,
        scanBytesPerSecond,
        concurrentScans,
        viewTimeoutMillis,
        idleTimeoutMillis,
        32 * chunkBytes,
        2 * chunkBytes);
  }
}
