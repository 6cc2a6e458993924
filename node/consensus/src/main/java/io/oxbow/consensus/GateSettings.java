package io.oxbow.consensus;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * How a member waits for the witnesses.
 *
 * @param maxWaitMillis after which a committed entry is executed although two witnesses lack it, or
 *     {@link #SYNCHRONOUS}. The leader's value decides.
 * @param maxRetainedBytes how far the log may outgrow its retention for entries that they lack
 */
public record GateSettings(
    @Setting("witness.max_wait_millis") long maxWaitMillis,
    @Setting("witness.max_retained_bytes") long maxRetainedBytes) {
  /** Nothing is ever executed unprotected. */
  public static final long SYNCHRONOUS = -1;

  public static final GateSettings DEFAULTS = new GateSettings(1_000, 16L << 30);

  public GateSettings {
    if (maxWaitMillis != SYNCHRONOUS && maxWaitMillis < 100) {
      throw new IllegalArgumentException(
          "witness.max_wait_millis is %d, expected at least 100, or -1 to wait without limit"
              .formatted(maxWaitMillis));
    }
    checkRange("witness.max_retained_bytes", maxRetainedBytes, 0, Long.MAX_VALUE);
  }
}
