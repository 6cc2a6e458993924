package io.oxbow.bench.measure;

import io.oxbow.cluster.proxy.UplinkTraffic;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Everything that one thread or one process measured. Not thread-safe.
 *
 * @param phases latency by the phase's name
 * @param timeline latency by Unix second of completion
 * @param backlogTimeline the sites' tentative writes by Unix second
 * @param recoveries by the name of a site that was cut
 * @param resources by role
 */
public record Measurements(
    SortedMap<String, Map<LatencyKind, LatencySummary>> phases,
    SortedMap<Long, Map<LatencyKind, LatencySummary>> timeline,
    SortedMap<Long, Long> backlogTimeline,
    SortedMap<LoadCounter, Long> counters,
    SortedMap<String, Recovery> recoveries,
    SortedMap<String, ResourceUse> resources) {
  /** When a site's link returned, and when the site had healed. */
  public record Recovery(long reconnectMicros, long healedMicros) {}

  /** The CPU time of a role's processes together, and the resident memory of its largest one. */
  public record ResourceUse(double cpuSeconds, long maxRssBytes) {
    ResourceUse mergeUse(ResourceUse other) {
      return new ResourceUse(
          cpuSeconds + other.cpuSeconds, Math.max(maxRssBytes, other.maxRssBytes));
    }
  }

  public static Measurements createEmpty() {
    return new Measurements(
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>());
  }

  public void addTraffic(UplinkTraffic traffic) {
    addCount(LoadCounter.UPLOADED_BYTES, traffic.sentBytes());
    addCount(LoadCounter.DOWNLOADED_BYTES, traffic.receivedBytes());
  }

  public long getCount(LoadCounter counter) {
    return counters.getOrDefault(counter, 0L);
  }

  public void addCount(LoadCounter counter, long count) {
    counters.merge(counter, count, Long::sum);
  }

  public LatencySummary getLatency(String phase, LatencyKind kind) {
    return getSummary(phases, phase, kind);
  }

  /**
   * Returns the samples of the Unix seconds from {@code firstSecond} to before {@code endSecond}.
   */
  public LatencySummary sumLatency(LatencyKind kind, long firstSecond, long endSecond) {
    LatencySummary sum = new LatencySummary();
    LongStream.range(firstSecond, endSecond)
        .forEach(second -> sum.mergeSummary(getSummary(timeline, second, kind)));
    return sum;
  }

  /** Returns the name under which {@link #phases} has one site's samples of {@code phase}. */
  public static String getSitePhase(String phase, String site) {
    return phase + "/" + site;
  }

  /** Returns the mean samples per second over the seconds that the interval touches. */
  public double getMeanRate(LatencyKind kind, long startMicros, long endMicros) {
    long firstSecond = startMicros / WallClock.MICROS_PER_SECOND;
    long endSecond = Math.max(firstSecond + 1, endMicros / WallClock.MICROS_PER_SECOND);
    return LongStream.range(firstSecond, endSecond)
        .map(second -> getSummary(timeline, second, kind).getSampleCount())
        .average()
        .orElse(0);
  }

  /** Adds everything in {@code other} to this object. */
  public void mergeMeasurements(Measurements other) {
    mergeLatencies(phases, other.phases);
    mergeLatencies(timeline, other.timeline);
    other.backlogTimeline.forEach(
        (second, count) -> backlogTimeline.merge(second, count, Long::sum));
    other.counters.forEach(this::addCount);
    recoveries.putAll(other.recoveries);
    other.resources.forEach((role, use) -> resources.merge(role, use, ResourceUse::mergeUse));
  }

  static <K> LatencySummary getSummary(
      Map<K, Map<LatencyKind, LatencySummary>> periods, K period, LatencyKind kind) {
    return periods
        .computeIfAbsent(period, _ -> new EnumMap<>(LatencyKind.class))
        .computeIfAbsent(kind, _ -> new LatencySummary());
  }

  private static <K> void mergeLatencies(
      Map<K, Map<LatencyKind, LatencySummary>> target,
      Map<K, Map<LatencyKind, LatencySummary>> source) {
    source.forEach(
        (period, summaries) ->
            summaries.forEach(
                (kind, summary) -> getSummary(target, period, kind).mergeSummary(summary)));
  }
}
