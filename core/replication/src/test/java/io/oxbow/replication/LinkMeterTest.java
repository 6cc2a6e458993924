package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sender keeps its window full on a link of 16 kbit/s, over a reliable stream. */
final class LinkMeterTest {
  private static final long BYTES_PER_SECOND = 2000;
  private static final long DELAY_MILLIS = 50;

  private final LinkMeter meter = new LinkMeter();
  private final Queue<Long> arrivalTimes = new ArrayDeque<>();
  private long nowMillis;
  private long linkFreeMillis;

  /** The receiver reads nothing before this time, as when it awaits a lost packet. */
  private long blockedUntilMillis;

  /** A link starts with a probe on the idle path. */
  @BeforeEach
  void measureRoundTrip() {
    meter.recordProbe(0);
    nowMillis = 2 * DELAY_MILLIS;
    meter.recordReply(DELAY_MILLIS, nowMillis);
  }

  @Test
  void saturatedRateIsThatOfTheLink() {
    runSegments(60);

    assertThat(meter.getSaturatedBytesPerSecond())
        .isBetween(BYTES_PER_SECOND * 9 / 10, BYTES_PER_SECOND * 11 / 10);
  }

  @Test
  void segmentsBehindALostPacketDoNotRaiseTheRate() {
    runSegments(60);

    for (int lossCount = 0; lossCount < 10; lossCount++) {
      blockedUntilMillis = nowMillis + 5000;
      assertThat(runSegments(6)).isLessThan(BYTES_PER_SECOND * 3 / 2);
    }
  }

  /** Returns the highest rate that the meter has had. */
  private long runSegments(int segmentCount) {
    long maxBytesPerSecond = 0;
    for (int index = 0; index < segmentCount; index++) {
      while (meter.isWindowOpen()) {
        meter.recordBytes(LinkMeter.MIN_FRAGMENT_BYTES, nowMillis);
        meter.recordProbe(nowMillis);
        linkFreeMillis =
            Math.max(linkFreeMillis, nowMillis)
                + LinkMeter.MIN_FRAGMENT_BYTES * 1000L / BYTES_PER_SECOND;
        arrivalTimes.add(linkFreeMillis + DELAY_MILLIS);
      }
      long arrivalMillis = Math.max(arrivalTimes.remove(), blockedUntilMillis);
      nowMillis = arrivalMillis + DELAY_MILLIS;
      meter.recordReply(arrivalMillis, nowMillis);
      maxBytesPerSecond = Math.max(maxBytesPerSecond, meter.getBytesPerSecond());
    }
    return maxBytesPerSecond;
  }
}
