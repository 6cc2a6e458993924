package io.oxbow.bench.torture;

import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Requires verdicts at a site that has no fault of its own, whatever happens at the other sites and
 * to a single member of the commit group. Thread-safe.
 */
final class ProgressProbe {
  private final long gapLimitMicros;
  private final OxbowClient client;
  private final String site;
  private final List<String> violations = new ArrayList<>();
  private int outageCount;
  private long gapStartMicros = WallClock.getMicros();
  private long maxGapMicros;
  private long verdictCount;

  ProgressProbe(LocalCluster cluster, String site, Duration gapLimit) {
    gapLimitMicros = gapLimit.toMillis() * 1000;
    this.site = site;
    client = new OxbowClient(cluster.createClientOptions(site, cluster.issueToken("probe", site)));
  }

  /** Sends one write after another on the calling thread. */
  void sendProbes(BooleanSupplier isRunning) {
    while (isRunning.getAsBoolean()) {
      if (awaitVerdict()) {
        recordVerdict();
      }
      WallClock.sleepSeconds(0.1);
    }
    endGap();
  }

  /**
   * The group is unavailable from the loss of several members, or of witnesses that it waits for,
   * until all are ready again. Each call with false needs one with true, since outages may overlap.
   */
  synchronized void setGroupAvailable(boolean isAvailable) {
    endGap();
    outageCount += isAvailable ? -1 : 1;
  }

  synchronized void addFigures(BenchmarkReport report) {
    report.putField("probe_verdicts", verdictCount);
    report.putField("max_verdict_gap_ms", getMaxGapMillis());
    violations.forEach(report::addViolation);
  }

  synchronized long getMaxGapMillis() {
    return maxGapMicros / 1000;
  }

  synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }

  private boolean awaitVerdict() {
    try {
      long startMicros = WallClock.getMicros();
      WriteReply reply =
          client.sendWrite(ProcedureCall.of("noop", Map.of()), Duration.ofSeconds(10));
      long latencyMicros = WallClock.getMicros() - startMicros;
      if (latencyMicros > gapLimitMicros / 2) {
        ProgressLog.printMessage("probe waited " + latencyMicros / 1000 + " ms for " + reply);
      }
      return reply.hasVerdict();
    } catch (OxbowException e) {
      ProgressLog.printMessage("probe failed: " + e.getMessage());
      return false;
    }
  }

  private synchronized void recordVerdict() {
    verdictCount++;
    endGap();
  }

  private synchronized void endGap() {
    long gapMicros = outageCount == 0 ? WallClock.getMicros() - gapStartMicros : 0;
    gapStartMicros = WallClock.getMicros();
    maxGapMicros = Math.max(maxGapMicros, gapMicros);
    if (gapMicros > gapLimitMicros) {
      violations.add(
          "Progress: %s had no verdict in the %d ms before %s"
              .formatted(site, gapMicros / 1000, Instant.now()));
      ProgressLog.printMessage(violations.getLast());
    }
  }
}
