package io.oxbow.bench.load;

import io.oxbow.bench.measure.WallClock;
import java.util.Locale;

/** Tells the user what a long run is doing, on standard error. */
public final class ProgressLog {
  private static final long START_MICROS = WallClock.getMicros();

  private ProgressLog() {}

  public static void printMessage(String message) {
    double seconds = WallClock.toSeconds(WallClock.getMicros() - START_MICROS);
    System.err.println(String.format(Locale.ROOT, "[%6.1f s] %s", seconds, message));
  }
}
