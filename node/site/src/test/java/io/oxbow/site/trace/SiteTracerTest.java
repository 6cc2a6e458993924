package io.oxbow.site.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.testkit.SimulatedMetrics;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SiteTracerTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedMetrics metrics = new SimulatedMetrics();
  private final SiteTracer tracer =
      new SiteTracer(simulation.addNode("site-001-a", "site-001").start().getClock(), metrics);

  @Test
  void verdictStagesFollowWatermarks() {
    recordProgress(30, 0, 0, 0, 0);
    simulation.runFor(2);
    tracer.recordUpload(7);
    recordProgress(50, 9, 0, 0, 0);
    recordProgress(3, 9, 9, 0, 0);
    recordProgress(4, 12, 9, 7, 0);
    recordProgress(5, 12, 12, 7, 7);

    assertThat(List.of("upload", "commit", "sync", "apply", "publish"))
        .map(stage -> Math.round(metrics.getCount("site_verdict_" + stage + "_nanos") / 1e6))
        .containsExactly(2L, 50L, 3L, 4L, 5L);
  }

  @Test
  void slowestPercentIsAttributedToItsOwnStage() {
    StageRecorder recorder = new StageRecorder(metrics, "job", List.of("usual", "rare"));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 100_000; index++) {
      long usualNanos = random.nextLong(500_000, 1_500_000);
      recorder.recordStages(0, usualNanos, usualNanos + (index % 100 == 0 ? 20_000_000 : 0));
    }

    assertThat(metrics.getCount("site_slow_jobs")).isBetween(950L, 1050L);
    assertThat(metrics.getCount("site_job_usual_nanos"))
        .isGreaterThan(4 * metrics.getCount("site_job_rare_nanos"));
    assertThat(metrics.getCount("site_slow_job_rare_microseconds"))
        .isGreaterThan(10 * metrics.getCount("site_slow_job_usual_microseconds"));
  }

  /** Reports a write with timestamp 7, which commits at CSN 9. */
  private void recordProgress(
      long delayMillis, long receivedCsn, long syncedCsn, long applied, long published) {
    simulation.runFor(delayMillis);
    tracer.recordProgress(
        new SiteTracer.WriteProgress(7, 7, applied, published),
        new SiteTracer.CommitProgress(receivedCsn, syncedCsn, applied == 0 ? 0 : 9));
  }
}
