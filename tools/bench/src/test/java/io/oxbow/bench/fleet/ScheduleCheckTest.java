package io.oxbow.bench.fleet;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LatencyRecorder;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ScheduleCheckTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final Duration MAX_LAG = Duration.ofMillis(50);

  private final Measurements measurements = Measurements.createEmpty();

  @Test
  void onlyLagAtTheEndOfTheWarmUpAborts() {
    LatencyRecorder recorder = new LatencyRecorder(measurements, 0);
    recorder.recordSample("site", LatencyKind.DRIVER_LAG, 9 * SECOND_MICROS, 10 * SECOND_MICROS);
    recorder.recordSample(
        "site", LatencyKind.DRIVER_LAG, 18 * SECOND_MICROS - 900, 18 * SECOND_MICROS);

    assertThatThrownBy(
            () -> ScheduleCheck.checkDriverLag(measurements, 12 * SECOND_MICROS, MAX_LAG))
        .hasMessageContaining("--max-driver-lag");
    assertThatNoException()
        .isThrownBy(() -> ScheduleCheck.checkDriverLag(measurements, 20 * SECOND_MICROS, MAX_LAG));
  }

  @Test
  void lateStepAborts() {
    assertThatNoException().isThrownBy(() -> ScheduleCheck.checkPunctuality(measurements));
    measurements.addCount(LoadCounter.LATE_STEPS, 1);

    assertThatThrownBy(() -> ScheduleCheck.checkPunctuality(measurements))
        .hasMessageContaining("--load-seconds");
  }

  @Test
  void incompleteBacklogAborts() {
    assertThatNoException().isThrownBy(() -> ScheduleCheck.checkBacklog(400, 400));
    assertThatThrownBy(() -> ScheduleCheck.checkBacklog(399, 400))
        .hasMessageContaining("399 of 400");
  }
}
