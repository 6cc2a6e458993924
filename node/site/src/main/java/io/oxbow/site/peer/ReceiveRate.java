package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import org.jspecify.annotations.Nullable;

/** Measures the rate at which one link receives, in consecutive windows. Owned by the main loop. */
final class ReceiveRate {
  private static final long WINDOW_MILLIS = 5000;

  private @Nullable MessageLink measuredLink;
  private long windowMillis;
  private long receivedBytesAtStart;
  private long bytesPerSecond;

  /** Returns the rate in the last window, which is at least 1, or 0 before the first has ended. */
  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Another {@code link} starts a new measurement. */
  void handleTick(@Nullable MessageLink link, long elapsedMillis) {
    windowMillis += elapsedMillis;
    if (link == null || !link.equals(measuredLink)) {
      bytesPerSecond = 0;
    } else if (windowMillis >= WINDOW_MILLIS) {
      bytesPerSecond =
          Math.max(1, (link.getReceivedBytes() - receivedBytesAtStart) * 1000 / windowMillis);
    } else {
      return;
    }
    measuredLink = link;
    windowMillis = 0;
    receivedBytesAtStart = link == null ? 0 : link.getReceivedBytes();
  }
}
