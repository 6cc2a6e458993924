package io.oxbow.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailoverTimeoutTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** The monotonic clock may be negative. */
  private static final long START_NANOS = -5_000 * MILLISECOND_NANOS;

  private final FailoverTimeout timeout = new FailoverTimeout(Duration.ofMillis(200));

  @Test
  void fastAcknowledgementsLeaveTheMinimum() {
    recordLatency(99, 0);
    recordLatency(99, 0);
    assertThat(getTimeoutMillis(0)).isEqualTo(200);
  }

  @Test
  void oneSlowAcknowledgementLeavesTheMinimum() {
    recordLatency(5, 0);
    recordLatency(1500, 0);
    assertThat(getTimeoutMillis(0)).isEqualTo(200);
  }

  @Test
  void twoFastAcknowledgementsRestoreTheMinimum() {
    for (long latencyMillis : new long[] {900, 900, 900, 5, 5}) {
      recordLatency(latencyMillis, 0);
    }
    assertThat(getTimeoutMillis(0)).isEqualTo(200);
  }

  @Test
  void twoSlowAcknowledgementsRaiseTimeoutUntilItDecays() {
    recordLatency(900, 0);
    recordLatency(800, 0);
    recordLatency(5, 0);
    assertThat(getTimeoutMillis(0)).isEqualTo(1600);
    assertThat(getTimeoutMillis(2000)).isEqualTo(800);
    assertThat(getTimeoutMillis(60_000)).isEqualTo(200);
  }

  @Test
  void timeoutIsAtMostTenTimesTheMinimum() {
    recordLatency(9000, 0);
    recordLatency(9000, 0);
    assertThat(getTimeoutMillis(0)).isEqualTo(2000);
  }

  @Test
  void roundTripRaisesTimeoutWithoutDecayUntilOneAnswerIsFast() {
    recordRoundTrip(600, 0);
    assertThat(getTimeoutMillis(0)).isEqualTo(200);
    recordRoundTrip(650, 1000);
    assertThat(getTimeoutMillis(600_000)).isEqualTo(1200);
    recordRoundTrip(5, 600_000);
    recordRoundTrip(900, 601_000);
    recordRoundTrip(900, 602_000);
    assertThat(getTimeoutMillis(602_000)).isEqualTo(200);
    recordRoundTrip(900, 640_000);
    assertThat(getTimeoutMillis(640_000)).isEqualTo(1800);
  }

  private void recordRoundTrip(long latencyMillis, long timeMillis) {
    timeout.recordRoundTrip(
        latencyMillis * MILLISECOND_NANOS, START_NANOS + timeMillis * MILLISECOND_NANOS);
  }

  private void recordLatency(long latencyMillis, long timeMillis) {
    timeout.recordLatency(
        latencyMillis * MILLISECOND_NANOS, START_NANOS + timeMillis * MILLISECOND_NANOS);
  }

  private long getTimeoutMillis(long timeMillis) {
    return timeout.getTimeoutNanos(START_NANOS + timeMillis * MILLISECOND_NANOS)
        / MILLISECOND_NANOS;
  }
}
