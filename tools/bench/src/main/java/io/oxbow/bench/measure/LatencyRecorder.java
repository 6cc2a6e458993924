package io.oxbow.bench.measure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts one event loop's samples into phases, seconds, and each site's 10-second windows. Windows
 * start with their phase, and a sample belongs to the one in which it completes. Owned by that
 * loop.
 */
public final class LatencyRecorder {
  private static final long WINDOW_MICROS = 10_000_000;
  private static final long LOCAL_LIMIT_MICROS = 20_000;
  private static final long VERDICT_ALLOWANCE_MICROS = 100_000;

  private final Measurements measurements;
  private final long roundTripMicros;
  private final Map<String, Map<LatencyKind, LatencySummary>> windowsBySite = new HashMap<>();
  private String phase = "setup";
  private long windowEndMicros;

  public LatencyRecorder(Measurements measurements, long roundTripMicros) {
    this.measurements = measurements;
    this.roundTripMicros = roundTripMicros;
  }

  /** Ends the current phase, whose summaries are then complete. */
  public void beginPhase(String name, long nowMicros) {
    closeWindows();
    phase = name;
    windowEndMicros = nowMicros + WINDOW_MICROS;
  }

  public void recordSample(String site, LatencyKind kind, long scheduledMicros, long nowMicros) {
    if (nowMicros >= windowEndMicros) {
      closeWindows();
      windowEndMicros += ((nowMicros - windowEndMicros) / WINDOW_MICROS + 1) * WINDOW_MICROS;
    }
    long latencyMicros = nowMicros - scheduledMicros;
    Measurements.getSummary(windowsBySite, site, kind).addSample(latencyMicros);
    Measurements.getSummary(measurements.timeline(), nowMicros / WallClock.MICROS_PER_SECOND, kind)
        .addSample(latencyMicros);
  }

  /**
   * Records an operation that is unfinished at the end of a phase, if it has already missed its
   * limit. Otherwise a site that starves for the whole phase would have no bad sample.
   */
  public void recordUnfinished(
      String site, LatencyKind kind, long scheduledMicros, long nowMicros) {
    if (nowMicros - scheduledMicros > getLimitMicros(kind)) {
      Measurements.getSummary(windowsBySite, site, kind).addSample(nowMicros - scheduledMicros);
    }
  }

  private void closeWindows() {
    windowsBySite.forEach(
        (site, windows) ->
            windows.forEach(
                (kind, window) -> {
                  for (String name : List.of(phase, Measurements.getSitePhase(phase, site))) {
                    measurements
                        .getLatency(name, kind)
                        .addWindow(site, window, getLimitMicros(kind));
                  }
                }));
    windowsBySite.clear();
  }

  private long getLimitMicros(LatencyKind kind) {
    return kind == LatencyKind.LIVE_VERDICT
        ? roundTripMicros + VERDICT_ALLOWANCE_MICROS
        : LOCAL_LIMIT_MICROS;
  }
}
