package io.oxbow.server.process;

import io.oxbow.runtime.Metrics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/**
 * A node's counters and gauges. They are plain values until {@link PrometheusExporter} reads them,
 * so a node that is never scraped never loads Micrometer. Thread-safe.
 */
public final class NodeMetrics implements Metrics {
  private final Map<Series, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<Series, DoubleSupplier> sources = new ConcurrentHashMap<>();

  /** A time series. {@code labels} alternates names and values. */
  record Series(String name, String description, boolean isCounter, List<String> labels) {}

  /** A series' value at one scrape. */
  public record Sample(Series series, double value) {}

  @Override
  public Counter getCounter(String name, String description) {
    return getLabeledCounter(name, description, List.of());
  }

  /** Returns a counter whose {@code labels} alternate names and values. */
  public Counter getLabeledCounter(String name, String description, List<String> labels) {
    Series series = new Series(name, description, true, labels);
    LongAdder counter = counters.computeIfAbsent(series, _ -> new LongAdder());
    sources.putIfAbsent(series, counter::sum);
    return counter::add;
  }

  @Override
  public void registerGauge(String name, String description, DoubleSupplier value) {
    sources.put(new Series(name, description, false, List.of()), value);
  }

  /** Reads every series. Call it on the main loop, which owns the state behind the gauges. */
  public List<Sample> readSamples() {
    return sources.entrySet().stream()
        .map(source -> new Sample(source.getKey(), source.getValue().getAsDouble()))
        .toList();
  }
}
