package io.oxbow.replication.snapshot;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sizes a round's credit. The window is what arrived during the last two round trips, so it doubles
 * each round trip until the link is full, and then queues about one round trip of data whatever the
 * bandwidth. One thread at a time uses it.
 */
final class ReceiveWindow {
  private static final long MIN_INTERVAL_MILLIS = 100;
  private static final long MAX_INTERVAL_MILLIS = 2000;

  private final long minWindowBytes;
  private final long maxWindowBytes;
  private final long startMillis;
  private final Queue<Arrival> recentArrivals = new ArrayDeque<>();
  private long intervalMillis;
  private long recentBytes;
  private long receivedBytes;

  ReceiveWindow(SnapshotSettings settings, long nowMillis) {
    maxWindowBytes = settings.maxWindowBytes();
    minWindowBytes = Math.min(settings.chunkBytes(), maxWindowBytes);
    startMillis = nowMillis;
  }

  long getLimitBytes() {
    return receivedBytes + Math.clamp(recentBytes, minWindowBytes, maxWindowBytes);
  }

  void recordChunk(int byteCount, long nowMillis) {
    if (intervalMillis == 0) {
      // The first chunk follows the request by one round trip and its own transmission time.
      intervalMillis =
          Math.clamp(2 * (nowMillis - startMillis), MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    }
    receivedBytes += byteCount;
    recentBytes += byteCount;
    recentArrivals.add(new Arrival(nowMillis, byteCount));
    while (recentArrivals.element().timeMillis() < nowMillis - intervalMillis) {
      recentBytes -= recentArrivals.remove().byteCount();
    }
  }

  private record Arrival(long timeMillis, int byteCount) {}
}
