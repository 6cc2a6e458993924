package io.oxbow.runtime;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a long operation has come, and how long the rest takes at its mean rate. Any thread may
 * use it.
 */
public final class Progress {
  private static final Logger LOG = LoggerFactory.getLogger(Progress.class);
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final String operation;
  private final String unit;
  private final long totalCount;
  private final LongSupplier doneCount;
  private final LongSupplier nanoClock;
  private final long startCount;
  private final long startNanos;
  private final AtomicLong loggedNanos;

  /** {@code doneCount} may start above 0, for an operation that resumes. */
  public Progress(
      String operation,
      String unit,
      long totalCount,
      LongSupplier doneCount,
      LongSupplier nanoClock) {
    this.operation = operation;
    this.unit = unit;
    this.totalCount = totalCount;
    this.doneCount = doneCount;
    this.nanoClock = nanoClock;
    startCount = doneCount.getAsLong();
    startNanos = nanoClock.getAsLong();
    loggedNanos = new AtomicLong(startNanos);
  }

  /** Logs the progress, at most every 10 s. */
  public void logIfDue() {
    long nowNanos = nanoClock.getAsLong();
    long previousNanos = loggedNanos.get();
    if (nowNanos - previousNanos >= LOG_INTERVAL_NANOS
        && loggedNanos.compareAndSet(previousNanos, nowNanos)) {
      LOG.info("{}", formatSummary());
    }
  }

  /** Returns the fields of a node's status. */
  public Map<String, Object> describeFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("operation", operation);
    fields.put("unit", unit);
    fields.put("done", doneCount.getAsLong());
    fields.put("total", totalCount);
    fields.put("per_second", Math.round(computeRate()));
    estimateRemainingSeconds().ifPresent(seconds -> fields.put("remaining_seconds", seconds));
    fields.put("summary", formatSummary());
    return fields;
  }

  private String formatSummary() {
    long done = doneCount.getAsLong();
    OptionalLong seconds = estimateRemainingSeconds();
    return String.format(
        Locale.ROOT,
        "%s: %d%% of %,d %s, at %,.0f a second%s",
        operation,
        100 * done / Math.max(1, totalCount),
        totalCount,
        unit,
        computeRate(),
        seconds.isEmpty() ? "" : "; about " + formatDuration(seconds.getAsLong()) + " left");
  }

  private double computeRate() {
    return (doneCount.getAsLong() - startCount)
        * 1e9
        / Math.max(1, nanoClock.getAsLong() - startNanos);
  }

  private OptionalLong estimateRemainingSeconds() {
    double rate = computeRate();
    return rate <= 0
        ? OptionalLong.empty()
        : OptionalLong.of((long) Math.ceil(Math.max(0, totalCount - doneCount.getAsLong()) / rate));
  }

  private static String formatDuration(long seconds) {
    if (seconds < 120) {
      return seconds + " s";
    }
    long minutes = Math.ceilDiv(seconds, 60);
    return minutes < 120 ? minutes + " min" : minutes / 60 + " h " + minutes % 60 + " min";
  }
}
