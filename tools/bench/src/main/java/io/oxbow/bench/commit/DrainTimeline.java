package io.oxbow.bench.commit;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Writes a row for each second of a drain, on a thread of its own. */
final class DrainTimeline implements AutoCloseable {
  private final PrintWriter output;
  private final LongSupplier csnSupplier;
  private final Recorder liveLatencyMicros;
  private final Histogram totalLatencyMicros = new Histogram(3);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private long lastCsn;
  private int second;

  /** Starts at once, and discards what {@code liveLatencyMicros} has recorded so far. */
  DrainTimeline(Path file, LongSupplier csnSupplier, Recorder liveLatencyMicros)
      throws IOException {
    this.output = new PrintWriter(Files.newBufferedWriter(file), /* autoFlush= */ true);
    this.csnSupplier = csnSupplier;
    this.liveLatencyMicros = liveLatencyMicros;
    output.println("second,verdicts,live_verdicts,live_verdict_p50_ms,live_verdict_p99_ms");
    liveLatencyMicros.reset();
    lastCsn = csnSupplier.getAsLong();
    var _ = timer.scheduleAtFixedRate(this::writeRow, 1, 1, TimeUnit.SECONDS);
  }

  /** Returns the latencies of all rows. Call it after {@link #close}. */
  Histogram getTotalLatencyMicros() {
    return totalLatencyMicros;
  }

  /** Ends the file with a row for the last, partial second. */
  @Override
  public void close() {
    timer.close();
    writeRow();
    output.close();
  }

  private void writeRow() {
    long csn = csnSupplier.getAsLong();
    Histogram latencyMicros = liveLatencyMicros.getIntervalHistogram();
    totalLatencyMicros.add(latencyMicros);
    output.printf(
        Locale.ROOT,
        "%d,%d,%d,%.1f,%.1f%n",
        second++,
        csn - lastCsn,
        latencyMicros.getTotalCount(),
        latencyMicros.getValueAtPercentile(50) / 1e3,
        latencyMicros.getValueAtPercentile(99) / 1e3);
    lastCsn = csn;
  }
}
