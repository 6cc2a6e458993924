package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * The limits of client requests at a commit node.
 *
 * @param tokenWaitMillis how long a read waits for the state to cover its session token
 * @param leaderWaitMillis how long a request waits for a leader
 * @param writeTimeoutMillis how long a write waits for its verdict
 * @param maxPendingReads reads that run or wait; more are refused
 * @param maxPendingWriteBytes writes that await their verdicts; more are refused
 * @param maxRevertPlanBytes the memory of one plan of a revert; more writes take several plans
 * @param maxPinnedViews the views that reads across partitions have pinned for their later pages
 * @param pinnedViewIdleMillis a pinned view is released once no page has used it for this long
 * @param pinnedViewMaxAgeMillis a pinned view is released at this age
 * @param maxFleetChangeBytes the largest page of the fleet's change feed
 */
public record RequestSettings(
    @Setting("requests.token_wait_millis") int tokenWaitMillis,
    @Setting("requests.leader_wait_millis") int leaderWaitMillis,
    @Setting("requests.write_timeout_millis") int writeTimeoutMillis,
    @Setting("requests.max_pending_reads") int maxPendingReads,
    @Setting("requests.max_pending_write_bytes") long maxPendingWriteBytes,
    @Setting("requests.max_revert_plan_bytes") long maxRevertPlanBytes,
    @Setting("requests.max_pinned_views") int maxPinnedViews,
    @Setting("requests.pinned_view_idle_millis") int pinnedViewIdleMillis,
    @Setting("requests.pinned_view_max_age_millis") int pinnedViewMaxAgeMillis,
    @Setting("requests.max_fleet_change_bytes") int maxFleetChangeBytes) {

  public static final RequestSettings DEFAULTS =
      new RequestSettings(
          1_000, 3_000, 10_000, 10_000, 32 << 20, 128 << 20, 64, 60_000, 3_600_000, 48 << 20);

  public RequestSettings {
    checkRange("requests.token_wait_millis", tokenWaitMillis, 0, 600_000);
    checkRange("requests.leader_wait_millis", leaderWaitMillis, 0, 600_000);
    checkRange("requests.write_timeout_millis", writeTimeoutMillis, leaderWaitMillis, 600_000);
    checkRange("requests.max_revert_plan_bytes", maxRevertPlanBytes, 1, 1 << 30);
    checkRange("requests.max_pending_reads", maxPendingReads, 1, Integer.MAX_VALUE);
    checkRange("requests.max_pending_write_bytes", maxPendingWriteBytes, 1, Long.MAX_VALUE);
    checkRange("requests.max_pinned_views", maxPinnedViews, 1, 4096);
    checkRange("requests.pinned_view_idle_millis", pinnedViewIdleMillis, 1, 3_600_000);
    checkRange(
        "requests.pinned_view_max_age_millis",
        pinnedViewMaxAgeMillis,
        pinnedViewIdleMillis,
        Integer.MAX_VALUE);
    checkRange("requests.max_fleet_change_bytes", maxFleetChangeBytes, 1, 48 << 20);
  }
}
