package io.oxbow.bench.report;

import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LatencySummary;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.Measurements.Recovery;
import io.oxbow.bench.measure.Measurements.ResourceUse;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.checker.CheckResult;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Derives a report's figures from measurements and from the checker's result. */
public final class LoadFigures {
  /** The role of the load process itself, which the totals leave out. */
  public static final String DRIVER_ROLE = "driver";

  private static final List<LatencyKind> LIMITED_KINDS =
      List.of(LatencyKind.ACK, LatencyKind.READ, LatencyKind.LIVE_VERDICT);

  private LoadFigures() {}

  /** Adds the standard latency figures of the measured phase, and whether its limits held. */
  public static void putLatency(BenchmarkReport report, Measurements measurements, String phase) {
    describePhase(measurements, phase).forEach(report::putField);
  }

  /** Returns the same figures as {@link #putLatency} adds, for a secondary phase. */
  public static Map<String, Object> describePhase(Measurements measurements, String phase) {
    Map<String, Object> fields = new LinkedHashMap<>();
    Map<String, Object> windows = new LinkedHashMap<>();
    boolean areLimitsHeld = true;
    for (LatencyKind kind : LatencyKind.values()) {
      LatencySummary summary = measurements.getLatency(phase, kind);
      if (summary.getSampleCount() == 0) {
        continue;
      }
      String name = formatName(kind);
      fields.put(name + "_p50_ms", summary.getPercentileMillis(50));
      fields.put(name + "_p99_ms", summary.getPercentileMillis(99));
      fields.put(name + "_max_ms", summary.getPercentileMillis(100));
      if (LIMITED_KINDS.contains(kind)) {
        areLimitsHeld &= summary.getExceededWindowCount() == 0;
        Map<String, Object> window = new LinkedHashMap<>();
        window.put("count", summary.getWindowCount());
        window.put("exceeded_count", summary.getExceededWindowCount());
        window.put("worst_p99_ms", summary.getWorstWindowP99Millis());
        window.put("worst_site", summary.getWorstWindowSite());
        windows.put(name, window);
      }
    }
    fields.put("foreground_limits_held", areLimitsHeld);
    fields.put("foreground_windows", windows);
    return fields;
  }

  /** Adds the heal time of the worst site, and the rates from the first reconnection to the end. */
  public static void putRecovery(BenchmarkReport report, Measurements measurements) {
    Collection<Recovery> recoveries = measurements.recoveries().values();
    if (recoveries.isEmpty()) {
      return;
    }
    LongSummaryStatistics healMicros =
        recoveries.stream()
            .mapToLong(recovery -> recovery.healedMicros() - recovery.reconnectMicros())
            .summaryStatistics();
    long startMicros = recoveries.stream().mapToLong(Recovery::reconnectMicros).min().orElseThrow();
    long endMicros = recoveries.stream().mapToLong(Recovery::healedMicros).max().orElseThrow();
    double stormSeconds = WallClock.toSeconds(endMicros - startMicros);
    long backlogCount = measurements.getCount(LoadCounter.BACKLOG_WRITES);
    double liveRate = measurements.getMeanRate(LatencyKind.LIVE_VERDICT, startMicros, endMicros);
    report.putFigure(Figure.HEAL_SECONDS, WallClock.toSeconds(healMicros.getMax()));
    report.putField("best_heal_seconds", WallClock.toSeconds(healMicros.getMin()));
    report.putField("storm_seconds", stormSeconds);
    report.putFigure(Figure.VERDICTS_PER_SECOND, backlogCount / stormSeconds + liveRate);
    if (measurements.getCount(LoadCounter.COLD_KEYS) > 0) {
      report.putFigure(
          Figure.COLD_KEYS_PER_WRITE,
          measurements.getCount(LoadCounter.COLD_KEYS) / (double) backlogCount);
    }
    if (measurements.getCount(LoadCounter.UPLOADED_BYTES) > 0) {
      double writeCount = (double) measurements.getCount(LoadCounter.UPLOADED_WRITES);
      report.putFigure(
          Figure.WIRE_BYTES_PER_WRITE,
          measurements.getCount(LoadCounter.UPLOADED_BYTES) / writeCount);
      report.putFigure(
          Figure.DOWNLOAD_BYTES_PER_WRITE,
          measurements.getCount(LoadCounter.DOWNLOADED_BYTES) / writeCount);
    }
  }

  /** Adds the clients' counters and the resource use, in total and by role. */
  public static void putTotals(BenchmarkReport report, Measurements measurements) {
    report.putFigure(
        Figure.CHANGED_OUTCOME_RATIO,
        (double) measurements.getCount(LoadCounter.CHANGED_OUTCOMES)
            / measurements.getCount(LoadCounter.VERDICTS));
    Map<String, Object> roles = new LinkedHashMap<>();
    double cpuSeconds = 0;
    long maxRssBytes = 0;
    for (Map.Entry<String, ResourceUse> role : measurements.resources().entrySet()) {
      ResourceUse use = role.getValue();
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put(Figure.CPU_SECONDS.getJsonName(), use.cpuSeconds());
      fields.put(Figure.MAX_RSS_BYTES.getJsonName(), use.maxRssBytes());
      roles.put(role.getKey(), fields);
      if (!role.getKey().equals(DRIVER_ROLE)) {
        cpuSeconds += use.cpuSeconds();
        maxRssBytes = Math.max(maxRssBytes, use.maxRssBytes());
      }
    }
    if (maxRssBytes > 0) {
      report.putFigure(Figure.CPU_SECONDS, cpuSeconds);
      report.putFigure(Figure.MAX_RSS_BYTES, maxRssBytes);
    }
    report.putField("roles", roles);
    Map<String, Long> counters = new LinkedHashMap<>();
    measurements.counters().forEach((counter, count) -> counters.put(formatName(counter), count));
    report.putField("counters", counters);
  }

  /** Adds what the checker examined, and its violations. */
  public static void putCheckResult(BenchmarkReport report, CheckResult result) {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (CheckResult.Counter counter : CheckResult.Counter.values()) {
      counts.put(formatName(counter), result.getCount(counter));
    }
    report.putField(
        "committed_ratio",
        (double) result.getCount(CheckResult.Counter.COMMITTED_WRITES)
            / result.getCount(CheckResult.Counter.VERDICTS));
    report.putField("checked", counts);
    if (result.getViolationCount() > 0) {
      Map<String, Long> failures = new LinkedHashMap<>();
      result
          .getViolationCounts()
          .forEach((check, count) -> failures.put(check.getDisplayName(), count));
      report.putField("violations_by_check", failures);
    }
    report.addViolations(result.getViolationCount(), result.getMessages());
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
