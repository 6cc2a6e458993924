package io.oxbow.cli.bulk;

import com.google.errorprone.annotations.FormatMethod;
import io.oxbow.cli.Output;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Prints a count and its rate to standard error, at most once a second. Thread-safe. */
final class ProgressMeter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Output output;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;

  ProgressMeter(Output output) {
    this.output = output;
  }

  @FormatMethod
  synchronized void reportProgress(String format, Object... values) {
    if (System.nanoTime() - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      output.printProgress(String.format(Locale.ROOT, format, values));
    }
  }

  double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
