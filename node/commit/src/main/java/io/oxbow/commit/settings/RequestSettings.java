package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

/**
 * The limits of client requests at a commit node.
 *
 * @param tokenWaitMillis how long a read waits for the state to cover its session token
 * @param leaderWaitMillis how long a request waits for a leader
 * @param writeTimeoutMillis how long a write waits for its verdict
 * @param maxPendingReads reads that run or wait; more are refused
 * @param maxPendingWriteBytes writes that await their verdicts; more are refused
 */
public record RequestSettings(
    int tokenWaitMillis,
    int leaderWaitMillis,
    int writeTimeoutMillis,
    int maxPendingReads,
    long maxPendingWriteBytes) {

  public static final RequestSettings DEFAULTS =
      new RequestSettings(1_000, 3_000, 10_000, 10_000, 32 << 20);

  public RequestSettings {
    checkRange("tokenWaitMillis", tokenWaitMillis, 0, 600_000);
    checkRange("leaderWaitMillis", leaderWaitMillis, 0, 600_000);
    checkRange("writeTimeoutMillis", writeTimeoutMillis, leaderWaitMillis, 600_000);
    checkRange("maxPendingReads", maxPendingReads, 1, Integer.MAX_VALUE);
    checkRange("maxPendingWriteBytes", maxPendingWriteBytes, 1, Long.MAX_VALUE);
  }
}
