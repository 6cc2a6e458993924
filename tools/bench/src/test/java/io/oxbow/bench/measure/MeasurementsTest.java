package io.oxbow.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.oxbow.bench.measure.Measurements.Recovery;
import io.oxbow.bench.measure.Measurements.ResourceUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MeasurementsTest {
  @Test
  void reportsOneBadWindowThatOverallPercentileHides() {
    LatencySummary summary = recordMinute("site-002", 50_000).getLatency("heal", LatencyKind.ACK);
    assertThat(summary.getPercentileMillis(99)).isCloseTo(1, within(0.02));
    assertThat(summary.getWindowCount()).isEqualTo(6);
    assertThat(summary.getExceededWindowCount()).isEqualTo(1);
    assertThat(summary.getWorstWindowP99Millis()).isCloseTo(50, within(1.0));
  }

  @Test
  void countsOverdueOperationsThatNeverFinished() {
    Measurements measurements = Measurements.createEmpty();
    LatencyRecorder recorder = new LatencyRecorder(measurements, 50_000);
    recorder.beginPhase("heal", 0);
    recorder.recordUnfinished("site-001", LatencyKind.LIVE_VERDICT, 0, 5_000_000);
    recorder.recordUnfinished("site-002", LatencyKind.LIVE_VERDICT, 4_990_000, 5_000_000);
    recorder.beginPhase("audit", 5_000_000);
    LatencySummary summary = measurements.getLatency("heal", LatencyKind.LIVE_VERDICT);
    assertThat(summary.getSampleCount()).isEqualTo(1);
    assertThat(summary.getExceededWindowCount()).isEqualTo(1);
  }

  @Test
  void mergesFilesOfSeveralProcesses(@TempDir Path directory) throws IOException {
    Measurements merged = recordMinute("site-001", 30_000);
    Path file = directory.resolve("other" + MeasurementFiles.FILE_SUFFIX);
    MeasurementFiles.writeMeasurements(file, recordMinute("site-002", 90_000));
    merged.mergeMeasurements(MeasurementFiles.readMeasurements(file));

    LatencySummary summary = merged.getLatency("heal", LatencyKind.ACK);
    assertThat(summary.getSampleCount()).isEqualTo(12_000);
    assertThat(summary.getExceededWindowCount()).isEqualTo(2);
    assertThat(summary.getWorstWindowSite()).isEqualTo("site-002");
    assertThat(merged.getCount(LoadCounter.VERDICTS)).isEqualTo(10);
    assertThat(merged.recoveries()).containsOnlyKeys("site-001", "site-002");
    assertThat(merged.resources()).containsEntry("site", new ResourceUse(4, 90_000));

    Path timeline = directory.resolve("timeline.csv");
    MeasurementFiles.writeTimeline(timeline, merged, 10_000_000);
    assertThat(Files.readAllLines(timeline))
        .hasSize(61)
        .element(1)
        .asString()
        .startsWith("-10,0,14,200,");
  }

  /** Records 100 samples a second, of which 20 consecutive ones are slow. */
  private static Measurements recordMinute(String site, long slowMicros) {
    Measurements measurements = Measurements.createEmpty();
    LatencyRecorder recorder = new LatencyRecorder(measurements, 50_000);
    recorder.beginPhase("heal", 0);
    for (int index = 0; index < 6_000; index++) {
      long nowMicros = index * 10_000L;
      long latencyMicros = index >= 2_500 && index < 2_520 ? slowMicros : 1_000;
      recorder.recordSample(site, LatencyKind.ACK, nowMicros - latencyMicros, nowMicros);
    }
    recorder.beginPhase("audit", 60_000_000);
    measurements.addCount(LoadCounter.VERDICTS, 5);
    measurements.backlogTimeline().put(0L, 7L);
    measurements.recoveries().put(site, new Recovery(0, slowMicros));
    measurements.resources().put("site", new ResourceUse(2, slowMicros));
    return measurements;
  }
}
