package io.oxbow.bench.reads;

import io.oxbow.bench.measure.WallClock;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The durations of one kind of call. Thread-safe. */
final class Latencies {
  private final Histogram micros = new ConcurrentHistogram(2);

  void timeCall(Runnable call) {
    long startMicros = WallClock.getMicros();
    call.run();
    addSample(WallClock.getMicros() - startMicros);
  }

  void addSample(long sampleMicros) {
    micros.recordValue(Math.max(0, sampleMicros));
  }

  /** Returns the median, the 99th percentile and the maximum. */
  List<Double> summarizeMillis() {
    return Stream.of(50.0, 99.0, 100.0)
        .map(percentile -> micros.getValueAtPercentile(percentile) / 1e3)
        .toList();
  }
}
