package io.oxbow.server.process;

import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's metrics. They are plain values until {@link PrometheusExporter} reads them, so a node
 * that is never scraped never loads Micrometer. Thread-safe.
 */
public final class NodeMetrics implements Metrics {
  private final Map<Series, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<Series, DoubleSupplier> sources = new ConcurrentHashMap<>();
  private final Map<String, ForwardingHistogram> histograms = new ConcurrentHashMap<>();

  private final List<Consumer<List<Sample>>> labeledGauges = new CopyOnWriteArrayList<>();

  /** A time series. {@code labels} alternates names and values. */
  record Series(String name, String description, boolean isCounter, List<String> labels) {}

  /** What the exporter gets for one series at a scrape. */
  public sealed interface Sample {}

  record Value(Series series, double value) implements Sample {}

  /** A histogram that discards its durations until the first scrape gives it a target. */
  static final class ForwardingHistogram implements Histogram, Sample {
    final String name;
    final String description;
    volatile @Nullable Histogram target;

    private ForwardingHistogram(String name, String description) {
      this.name = name;
      this.description = description;
    }

    @Override
    public void recordNanos(long nanos) {
      Histogram current = target;
      if (current != null) {
        current.recordNanos(nanos);
      }
    }
  }

  @Override
  public Histogram getHistogram(String name, String description) {
    return histograms.computeIfAbsent(name, _ -> new ForwardingHistogram(name, description));
  }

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

  @Override
  public void registerGauges(
      String name, String description, String label, Supplier<Map<String, Double>> values) {
    labeledGauges.add(
        samples ->
            values
                .get()
                .forEach(
                    (key, value) ->
                        samples.add(
                            new Value(
                                new Series(name, description, false, List.of(label, key)),
                                value))));
  }

  /** Reads every series. Call it on the main loop, which owns the state behind the gauges. */
  public List<Sample> readSamples() {
    List<Sample> samples = new ArrayList<>(histograms.values());
    sources.forEach((series, source) -> samples.add(new Value(series, source.getAsDouble())));
    labeledGauges.forEach(gauges -> gauges.accept(samples));
    return samples;
  }
}
