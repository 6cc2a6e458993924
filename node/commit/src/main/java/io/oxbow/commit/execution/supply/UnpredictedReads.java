package io.oxbow.commit.execution.supply;

import io.oxbow.engine.write.Write;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Tracks which procedures read cold keys that their arguments do not name, so that a {@link
 * ColdKeySearch} runs only a sample of the other procedures' writes. Thread-safe.
 */
public final class UnpredictedReads {
  /** A key that no search finds costs every member a pass, about as much as this many runs. */
  public static final int RUNS_AFTER_MISS = 512;

  public static final int SAMPLING_INTERVAL = 16;

  /** Procedures that share a counter only run more often. */
  private static final int COUNTER_COUNT = 1024;

  /** The writes of each procedure since its last miss. */
  private final AtomicIntegerArray writeCounts = new AtomicIntegerArray(COUNTER_COUNT);

  /** Counts {@code write}, and returns whether the search should run it. */
  public boolean selectWrite(Write write) {
    int count = writeCounts.incrementAndGet(getCounterIndex(write));
    return Integer.compareUnsigned(count, RUNS_AFTER_MISS) <= 0 || count % SAMPLING_INTERVAL == 0;
  }

  /** Records that {@code write} has read a cold key that was not predicted. */
  void recordMiss(Write write) {
    writeCounts.set(getCounterIndex(write), 0);
  }

  private static int getCounterIndex(Write write) {
    return Math.floorMod(write.getProcedure().hashCode(), COUNTER_COUNT);
  }
}
