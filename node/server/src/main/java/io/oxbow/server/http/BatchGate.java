package io.oxbow.server.http;

import io.oxbow.runtime.EventLoop;
import io.oxbow.service.RoundRobinQueue;
import java.util.function.Consumer;

/**
 * Keeps large batches as bytes until the service is nearly ready for them. A parsed batch is about
 * ten objects for each write, and every young collection copies all that wait. The budget for
 * request bodies bounds the queue. Owned by the main loop.
 */
final class BatchGate {
  /** A batch that is open for longer probably waits for a disk or a verdict, not for the loop. */
  static final long MAX_OPEN_MILLIS = 50;

  private final EventLoop mainLoop;
  private final int maxOpenCount;
  private final RoundRobinQueue<Consumer<Permit>> waitingBatches = new RoundRobinQueue<>();
  private int openCount;

  /** Held by an open batch. It expires after {@link #MAX_OPEN_MILLIS}. */
  final class Permit {
    private boolean isReleased;

    void release() {
      if (!isReleased) {
        isReleased = true;
        openCount--;
        openNextBatch();
      }
    }
  }

  BatchGate(EventLoop mainLoop, int maxOpenCount) {
    this.mainLoop = mainLoop;
    this.maxOpenCount = maxOpenCount;
  }

  /** Calls {@code onOpen} once fewer than the maximum are open. Principals take turns. */
  void addBatch(String principal, Consumer<Permit> onOpen) {
    waitingBatches.add(principal, onOpen);
    openNextBatch();
  }

  private void openNextBatch() {
    if (openCount < maxOpenCount && !waitingBatches.isEmpty()) {
      openCount++;
      Permit permit = new Permit();
      mainLoop.schedule(MAX_OPEN_MILLIS, permit::release);
      waitingBatches.remove().accept(permit);
    }
  }
}
