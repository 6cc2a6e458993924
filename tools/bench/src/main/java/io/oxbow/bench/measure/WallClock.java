package io.oxbow.bench.measure;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** Microseconds since the Unix epoch, read once and then advanced by the monotonic clock. */
public final class WallClock {
  public static final long MICROS_PER_SECOND = 1_000_000;

  private static final long OFFSET_MICROS = measureOffsetMicros();

  private WallClock() {}

  private static long measureOffsetMicros() {
    return toMicros(Instant.now()) - System.nanoTime() / 1_000;
  }

  public static long getMicros() {
    return OFFSET_MICROS + System.nanoTime() / 1_000;
  }

  public static long toMicros(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  public static long toMicros(double seconds) {
    return Math.round(seconds * MICROS_PER_SECOND);
  }

  public static double toSeconds(long micros) {
    return (double) micros / MICROS_PER_SECOND;
  }

  public static void sleepUntil(long timeMicros) {
    for (long now = getMicros(); now < timeMicros; now = getMicros()) {
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("interrupted while sleeping");
      }
      LockSupport.parkNanos((timeMicros - now) * 1_000);
    }
  }

  public static void sleepSeconds(double seconds) {
    sleepUntil(getMicros() + toMicros(seconds));
  }
}
