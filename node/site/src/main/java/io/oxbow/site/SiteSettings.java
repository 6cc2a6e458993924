package io.oxbow.site;

import static io.oxbow.runtime.SettingRanges.checkPositive;
import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.replay.ReplaySettings;
import io.oxbow.replication.digest.DigestSettings;
import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.runtime.Setting;
import io.oxbow.storage.Disk;

/**
 * A site node's limits and timeouts.
 *
 * @param logRetentionBytes how much of the committed log is kept for peers and the change feed
 * @param logRetentionMillis how long it is kept at most
 * @param logCatchUpBytes how much more is kept while a node of the site lacks it, or {@link
 *     Disk#SIZE_FROM_CAPACITY}
 * @param retentionTombstoneMillis how long a node of the site may be down and still get an
 *     incremental snapshot
 * @param siteTailQuotaBytes the size of the tentative log and the replay scratch files at which
 *     writes are refused
 * @param siteRetainedWriteBytes how much of the committed writes is kept for a resubmission
 * @param siteDiskReserveBytes the free space at which writes are refused, so that sync goes on
 * @param siteFailureTimeoutMillis the silence after which a peer counts as failed
 * @param siteSessionWaitMillis how long a request waits for the view to cover its token
 * @param siteRebaseWaitMillis until when after its start a rebase delays the writes of the sessions
 *     that it changes; later ones are accepted without a prediction
 * @param siteAcknowledgeTimeoutMillis how long a reply waits for a second disk
 * @param siteHedgeDelayMillis how long a reply waits for one peer, beyond twice the own sync time,
 *     before the others get its write; 0 sends every write to all peers at once, which costs CPU
 *     time (journal/site-live-cost.md)
 * @param siteMaxPendingReplies how many replies may wait for a second disk before load is shed
 * @param siteBlockBytes the uncompressed size at which a block is sent
 * @param sitePeerWindowBytes the bytes that may be in flight to one peer
 * @param siteRebaseBytes the committed changes that one rebase may hold in memory
 * @param siteRebaseWrites the out-of-order writes that one rebase may insert
 * @param siteReplaySteps the steps of replay between two looks at the clock
 * @param siteMaxRebaseDelayMillis how long commits may wait after a rebase with many replays; four
 *     times as long at a node that gets no reads or writes, and up to 16 times without clients
 * @param retentionVerdictMillis the age from which a resend is deferred, since the marks of its
 *     first copy may have expired
 * @param siteIdleSessions how many sessions stay cached on the heap
 * @param siteFollowHistoryId the history id, in hexadecimal, for which the node may discard its
 *     committed state although it is not an authorized restore; empty for none
 */
public record SiteSettings(
    @Setting("log.retention_bytes") long logRetentionBytes,
    @Setting("log.retention_millis") long logRetentionMillis,
    @Setting("log.catch_up_bytes") long logCatchUpBytes,
    @Setting("retention.tombstone_millis") long retentionTombstoneMillis,
    @Setting("retention.acknowledged_verdict_millis") long retentionVerdictMillis,
    @Setting("site.tail_quota_bytes") long siteTailQuotaBytes,
    @Setting("site.retained_write_bytes") long siteRetainedWriteBytes,
    @Setting("site.disk_reserve_bytes") long siteDiskReserveBytes,
    @Setting("site.failure_timeout_millis") long siteFailureTimeoutMillis,
    @Setting("site.session_wait_millis") long siteSessionWaitMillis,
    @Setting("site.rebase_wait_millis") long siteRebaseWaitMillis,
    @Setting("site.acknowledge_timeout_millis") long siteAcknowledgeTimeoutMillis,
    @Setting("site.hedge_delay_millis") long siteHedgeDelayMillis,
    @Setting("site.max_pending_replies") int siteMaxPendingReplies,
    @Setting("site.block_bytes") int siteBlockBytes,
    @Setting("site.peer_window_bytes") int sitePeerWindowBytes,
    @Setting("site.rebase_bytes") int siteRebaseBytes,
    @Setting("site.rebase_writes") int siteRebaseWrites,
    @Setting("site.replay_steps") int siteReplaySteps,
    @Setting("site.max_rebase_delay_millis") long siteMaxRebaseDelayMillis,
    @Setting("site.idle_sessions") int siteIdleSessions,
    @Setting("site.follow_history_id") String siteFollowHistoryId,
    SnapshotSettings snapshot,
    ReplaySettings replay,
    DigestSettings digest) {

  private static final long DEFAULT_LOG_RETENTION_BYTES = 64L << 20;

  public static final SiteSettings DEFAULTS =
      new SiteSettings(
          DEFAULT_LOG_RETENTION_BYTES,
          /* logRetentionMillis= */ 24 * 3_600_000L,
          /* logCatchUpBytes= */ Disk.SIZE_FROM_CAPACITY,
          /* retentionTombstoneMillis= */ 14 * 86_400_000L,
          /* retentionVerdictMillis= */ 7 * 86_400_000L,
          /* siteTailQuotaBytes= */ 32L << 30,
          /* siteRetainedWriteBytes= */ 1L << 30,
          /* siteDiskReserveBytes= */ 256L << 20,
          /* siteFailureTimeoutMillis= */ 750,
          /* siteSessionWaitMillis= */ 250,
          /* siteRebaseWaitMillis= */ 2000,
          /* siteAcknowledgeTimeoutMillis= */ 10_000,
          /* siteHedgeDelayMillis= */ 3,
          /* siteMaxPendingReplies= */ 16_384,
          /* siteBlockBytes= */ 384 << 10,
          /* sitePeerWindowBytes= */ 1 << 20,
          /* siteRebaseBytes= */ 16 << 20,
          /* siteRebaseWrites= */ 8192,
          /* siteReplaySteps= */ 16,
          /* siteMaxRebaseDelayMillis= */ 1000,
          /* siteIdleSessions= */ 8192,
          /* siteFollowHistoryId= */ "",
          SnapshotSettings.DEFAULTS,
          ReplaySettings.DEFAULTS,
          DigestSettings.DEFAULTS);

  public SiteSettings {
    // Commit nodes share the key. A site node's default does not depend on its disk.
    if (logRetentionBytes == Disk.SIZE_FROM_CAPACITY) {
      logRetentionBytes = DEFAULT_LOG_RETENTION_BYTES;
    }
    checkPositive("log.retention_bytes", logRetentionBytes);
    checkPositive("log.retention_millis", logRetentionMillis);
    checkRange("log.catch_up_bytes", logCatchUpBytes, Disk.SIZE_FROM_CAPACITY, Long.MAX_VALUE);
    checkRange("retention.tombstone_millis", retentionTombstoneMillis, 0, Long.MAX_VALUE);
    // The view addresses 64 GiB, and takes the writes of peers beyond the quota.
    checkRange("site.tail_quota_bytes", siteTailQuotaBytes, 1, 48L << 30);
    checkRange("site.retained_write_bytes", siteRetainedWriteBytes, 0, Long.MAX_VALUE);
    checkPositive("site.disk_reserve_bytes", siteDiskReserveBytes);
    checkPositive("site.failure_timeout_millis", siteFailureTimeoutMillis);
    checkPositive("site.session_wait_millis", siteSessionWaitMillis);
    checkRange("site.rebase_wait_millis", siteRebaseWaitMillis, 0, 60_000);
    checkPositive("site.acknowledge_timeout_millis", siteAcknowledgeTimeoutMillis);
    checkRange("site.hedge_delay_millis", siteHedgeDelayMillis, 0, 1000);
    checkPositive("site.max_pending_replies", siteMaxPendingReplies);
    checkRange("site.block_bytes", siteBlockBytes, 1, 1 << 20);
    checkPositive("site.peer_window_bytes", sitePeerWindowBytes);
    checkPositive("site.rebase_bytes", siteRebaseBytes);
    checkPositive("site.rebase_writes", siteRebaseWrites);
    checkPositive("site.replay_steps", siteReplaySteps);
    checkRange("site.max_rebase_delay_millis", siteMaxRebaseDelayMillis, 0, 60_000);
    checkPositive("site.idle_sessions", siteIdleSessions);
    if (!siteFollowHistoryId.matches("[0-9a-fA-F]{0,16}")) {
      throw new IllegalArgumentException(
          "site.follow_history_id is not hexadecimal: " + siteFollowHistoryId);
    }
  }

  /** Returns {@link #siteFollowHistoryId} as a number, which is 0 for none. */
  public long getFollowedHistoryId() {
    return siteFollowHistoryId.isEmpty() ? 0 : Long.parseUnsignedLong(siteFollowHistoryId, 16);
  }
}
