package io.oxbow.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how long the oldest committed entry that two witnesses lack has waited. A pause of this
 * process does not count, since their answers may wait in its sockets. Owned by the Raft loop.
 */
final class WitnessLag {
  /** Twice the longest interval between two observations of a running process. */
  private static final long MAX_STEP_MILLIS = 200;

  private static final long RESOLUTION_MILLIS = 10;
  private static final int MAX_SAMPLE_COUNT = 4_096;

  /** The entries after the previous sample's were committed at about {@code runningMillis}. */
  private record Sample(long lastIndex, long runningMillis) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long observedMillis;
  private long runningMillis;

  WitnessLag(long nowMillis) {
    observedMillis = nowMillis;
  }

  /** Returns the lag, which is 0 if the witnesses have every committed entry. */
  long measureMillis(long nowMillis, long commitIndex, long witnessedIndex) {
    runningMillis += Math.min(nowMillis - observedMillis, MAX_STEP_MILLIS);
    observedMillis = nowMillis;
    Sample last = samples.peekLast();
    if (last == null || last.lastIndex() < commitIndex) {
      boolean extendsLast =
          last != null
              && (runningMillis - last.runningMillis() < RESOLUTION_MILLIS
                  || samples.size() >= MAX_SAMPLE_COUNT);
      long commitMillis = extendsLast ? samples.removeLast().runningMillis() : runningMillis;
      samples.addLast(new Sample(commitIndex, commitMillis));
    }
    while (!samples.isEmpty() && samples.getFirst().lastIndex() <= witnessedIndex) {
      samples.removeFirst();
    }
    return samples.isEmpty() ? 0 : runningMillis - samples.getFirst().runningMillis();
  }
}
