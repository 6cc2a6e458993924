package io.oxbow.systemtests;

import java.util.Arrays;
import java.util.Locale;

/** Prints the durations that the benchmarks of this module measure, one line per operation. */
public final class Timings {
  interface Operation {
    void run() throws Exception;
  }

  private Timings() {}

  /** Runs {@code operation} {@code count} times, one after the other. */
  static void measure(String name, int count, Operation operation) throws Exception {
    double[] durationsMillis = new double[count];
    for (int index = 0; index < count; index++) {
      long startNanos = System.nanoTime();
      operation.run();
      durationsMillis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    printDurations(name, durationsMillis);
  }

  public static void printDurations(String name, double[] durationsMillis) {
    double[] sorted = Arrays.stream(durationsMillis).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%s | median %.2f ms | max %.2f ms%n",
        name,
        sorted[sorted.length / 2],
        sorted[sorted.length - 1]);
  }
}
