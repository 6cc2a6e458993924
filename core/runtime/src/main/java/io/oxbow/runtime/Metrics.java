package io.oxbow.runtime;

import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Registers metrics by name, such as {@code site_accepted_writes}. Any thread may use it. */
public interface Metrics {
  /** For a command that runs a node's code without serving metrics. */
  Metrics DISCARDING =
      new Metrics() {
        @Override
        public Counter getCounter(String name, String description) {
          return _ -> {};
        }

        @Override
        public Histogram getHistogram(String name, String description) {
          return _ -> {};
        }

        @Override
        public void registerGauge(String name, String description, DoubleSupplier value) {}
      };

  /** Returns the counter of that name, creating it on first use. */
  Counter getCounter(String name, String description);

  /** Registers a gauge. {@code value} is read on the main loop. */
  void registerGauge(String name, String description, DoubleSupplier value);

  /**
   * Registers one gauge for each key of {@code values}, which becomes the value of {@code label}.
   * They are read on the main loop. An implementation without labels ignores them.
   */
  default void registerGauges(
      String name, String description, String label, Supplier<Map<String, Double>> values) {}

  /** Returns the histogram of durations of that name, creating it on first use. */
  Histogram getHistogram(String name, String description);

  /** A distribution of durations. */
  interface Histogram {
    void recordNanos(long nanos);
  }

  /** A count that only grows. */
  interface Counter {
    void add(long amount);

    default void increment() {
      add(1);
    }
  }
}
