package io.oxbow.site;

import io.oxbow.replay.ReplaySettings;
import io.oxbow.replication.digest.DigestSettings;
import io.oxbow.replication.snapshot.SnapshotSettings;

/**
 * A site node's limits and timeouts.
 *
 * @param logRetentionBytes how much of the committed log is kept for peers and the change feed
 * @param logRetentionMillis how long it is kept at most
 * @param siteTailQuotaBytes the size of the tentative log at which writes are refused
 * @param siteDiskReserveBytes the free space at which writes are refused, so that sync goes on
 * @param siteFailureTimeoutMillis the silence after which a peer counts as failed
 * @param siteSessionWaitMillis how long a request waits for the view to cover its token
 * @param siteAcknowledgeTimeoutMillis how long a reply waits for a second disk
 * @param siteMaxPendingReplies how many replies may wait for a second disk before load is shed
 * @param siteBlockBytes the uncompressed size at which a block is sent
 * @param sitePeerWindowBytes the bytes that may be in flight to one peer
 * @param siteRebaseBytes the committed changes that one rebase may hold in memory
 * @param siteRebaseWrites the out-of-order writes that one rebase may insert
 * @param siteReplaySteps the steps of replay between two looks at the clock
 * @param siteIdleSessions how many sessions without tentative writes stay cached
 * @param siteFollowHistoryId the history id, in hexadecimal, for which the node may discard its
 *     committed state after the commit group was restored from a backup; empty for none
 */
public record SiteSettings(
    long logRetentionBytes,
    long logRetentionMillis,
    long siteTailQuotaBytes,
    long siteDiskReserveBytes,
    long siteFailureTimeoutMillis,
    long siteSessionWaitMillis,
    long siteAcknowledgeTimeoutMillis,
    int siteMaxPendingReplies,
    int siteBlockBytes,
    int sitePeerWindowBytes,
    int siteRebaseBytes,
    int siteRebaseWrites,
    int siteReplaySteps,
    int siteIdleSessions,
    String siteFollowHistoryId,
    SnapshotSettings snapshot,
    ReplaySettings replay,
    DigestSettings digest) {

  public static final SiteSettings DEFAULTS =
      new SiteSettings(
          /* logRetentionBytes= */ 64L << 20,
          /* logRetentionMillis= */ 24 * 3_600_000L,
          /* siteTailQuotaBytes= */ 8L << 30,
          /* siteDiskReserveBytes= */ 256L << 20,
          /* siteFailureTimeoutMillis= */ 750,
          /* siteSessionWaitMillis= */ 250,
          /* siteAcknowledgeTimeoutMillis= */ 10_000,
          /* siteMaxPendingReplies= */ 16_384,
          /* siteBlockBytes= */ 128 << 10,
          /* sitePeerWindowBytes= */ 1 << 20,
          /* siteRebaseBytes= */ 16 << 20,
          /* siteRebaseWrites= */ 8192,
          /* siteReplaySteps= */ 16,
          /* siteIdleSessions= */ 8192,
          /* siteFollowHistoryId= */ "",
          SnapshotSettings.DEFAULTS,
          ReplaySettings.DEFAULTS,
          DigestSettings.DEFAULTS);

  public SiteSettings {
    requirePositive("log.retention_bytes", logRetentionBytes);
    requirePositive("log.retention_millis", logRetentionMillis);
    requirePositive("site.tail_quota_bytes", siteTailQuotaBytes);
    requirePositive("site.disk_reserve_bytes", siteDiskReserveBytes);
    requirePositive("site.failure_timeout_millis", siteFailureTimeoutMillis);
    requirePositive("site.session_wait_millis", siteSessionWaitMillis);
    requirePositive("site.acknowledge_timeout_millis", siteAcknowledgeTimeoutMillis);
    requirePositive("site.max_pending_replies", siteMaxPendingReplies);
    requirePositive("site.block_bytes", siteBlockBytes);
    requirePositive("site.peer_window_bytes", sitePeerWindowBytes);
    requirePositive("site.rebase_bytes", siteRebaseBytes);
    requirePositive("site.rebase_writes", siteRebaseWrites);
    requirePositive("site.replay_steps", siteReplaySteps);
    requirePositive("site.idle_sessions", siteIdleSessions);
    if (!siteFollowHistoryId.matches("[0-9a-fA-F]{0,16}")) {
      throw new IllegalArgumentException(
          "site.follow_history_id is not hexadecimal: " + siteFollowHistoryId);
    }
    if (siteBlockBytes > 1 << 20) {
      throw new IllegalArgumentException("site.block_bytes is above 1048576: " + siteBlockBytes);
    }
  }

  /** Returns {@link #siteFollowHistoryId} as a number, which is 0 for none. */
  long getFollowedHistoryId() {
    return siteFollowHistoryId.isEmpty() ? 0 : Long.parseUnsignedLong(siteFollowHistoryId, 16);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
