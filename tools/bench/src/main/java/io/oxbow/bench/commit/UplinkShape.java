package io.oxbow.bench.commit;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A site's link to headquarters.
 *
 * @param bitsPerSecond in each direction; 0 for no limit
 */
public record UplinkShape(Duration roundTrip, long bitsPerSecond) {
  static final UplinkShape UNLIMITED = new UplinkShape(Duration.ZERO, 0);

  public UplinkShape {
    if (roundTrip.isNegative() || bitsPerSecond < 0) {
      throw new IllegalArgumentException(
          "roundTrip %s and bitsPerSecond %d must not be negative"
              .formatted(roundTrip, bitsPerSecond));
    }
  }

  long computeTransmitNanos(int sizeBytes) {
    return bitsPerSecond == 0
        ? 0
        : TimeUnit.SECONDS.toNanos(1) * Byte.SIZE * sizeBytes / bitsPerSecond;
  }
}
