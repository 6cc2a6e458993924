package io.oxbow.consensus;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * How a member waits for the witnesses.
 *
 * @param maxWaitMillis always {@link #SYNCHRONOUS}, which the files of release 0.7.0 may state
 * @param maxRetainedBytes how far the log may outgrow its retention for entries that they lack
 */
public record GateSettings(
    @Setting("witness.max_wait_millis") long maxWaitMillis,
    @Setting("witness.max_retained_bytes") long maxRetainedBytes) {
  /** No timeout ends the wait. */
  public static final long SYNCHRONOUS = -1;

  public static final GateSettings DEFAULTS = new GateSettings(SYNCHRONOUS, 16L << 30);

  public GateSettings {
    if (maxWaitMillis != SYNCHRONOUS) {
      throw new IllegalArgumentException(
          "witness.max_wait_millis is %d, expected -1; remove it, and run `oxbow admin suspend-protection` to commit without witnesses"
              .formatted(maxWaitMillis));
    }
    checkRange("witness.max_retained_bytes", maxRetainedBytes, 0, Long.MAX_VALUE);
  }
}
