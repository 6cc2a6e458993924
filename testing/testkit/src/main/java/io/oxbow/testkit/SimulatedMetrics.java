package io.oxbow.testkit;

import io.oxbow.runtime.Metrics;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/** A node's metrics. Counters add up across restarts, so a test can show that a rare path ran. */
public final class SimulatedMetrics implements Metrics {
  private final Map<String, long[]> counts = new HashMap<>();
  private final SortedMap<String, DoubleSupplier> gauges = new TreeMap<>();

  @Override
  public Counter getCounter(String name, String description) {
    long[] count = counts.computeIfAbsent(name, _ -> new long[1]);
    return amount -> count[0] += amount;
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
    long[] count = counts.get(name);
    return count == null ? 0 : count[0];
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
