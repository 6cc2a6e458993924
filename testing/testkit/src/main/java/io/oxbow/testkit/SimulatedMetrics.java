package io.oxbow.testkit;

import io.oxbow.runtime.Metrics;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/** A node's metrics. Counters add up across restarts, so a test can show that a rare path ran. */
public final class SimulatedMetrics implements Metrics {
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private final SortedMap<String, DoubleSupplier> gauges = new TreeMap<>();

  @Override
  public Counter getCounter(String name, String description) {
    return amount -> counts.merge(name, amount, Long::sum);
  }

  /** Adds to the counts {@code name_count} and {@code name_nanos}. */
  @Override
  public Histogram getHistogram(String name, String description) {
    Counter sampleCount = getCounter(name + "_count", description);
    Counter totalNanos = getCounter(name + "_nanos", description);
    return nanos -> {
      sampleCount.increment();
      totalNanos.add(nanos);
    };
  }

  @Override
  public void registerGauge(String name, String description, DoubleSupplier value) {
    gauges.put(name, value);
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  public SortedMap<String, Long> getCounts() {
    return Collections.unmodifiableSortedMap(counts);
  }

  public double readGauge(String name) {
    DoubleSupplier gauge = gauges.get(name);
    if (gauge == null) {
      throw new IllegalArgumentException("the running process has no gauge " + name);
    }
    return gauge.getAsDouble();
  }

  void clearGauges() {
    gauges.clear();
  }
}
