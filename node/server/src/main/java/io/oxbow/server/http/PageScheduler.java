package io.oxbow.server.http;

import io.oxbow.runtime.EventLoop;
import io.oxbow.service.RoundRobinQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Starts the reads of pages in turn between principals. That work runs on the main loop, so a pause
 * follows each costly step, in which writes and links are served. The response budget bounds the
 * queue. Owned by the main loop.
 */
final class PageScheduler {
  /** Costly pages take at most two thirds of the loop's time. */
  private static final int WORK_PER_PAUSE = 2;

  private final EventLoop mainLoop;
  private final LongSupplier nanoClock;
  private final RoundRobinQueue<Runnable> waitingPages = new RoundRobinQueue<>();
  private boolean isActive;

  PageScheduler(EventLoop mainLoop, LongSupplier nanoClock) {
    this.mainLoop = mainLoop;
    this.nanoClock = nanoClock;
  }

  void schedulePage(String principal, Runnable step) {
    waitingPages.add(principal, step);
    if (!isActive) {
      isActive = true;
      startPages();
    }
  }

  private void startPages() {
    while (!waitingPages.isEmpty()) {
      long startNanos = nanoClock.getAsLong();
      waitingPages.remove().run();
      long pauseMillis =
          TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos) / WORK_PER_PAUSE;
      if (pauseMillis > 0) {
        mainLoop.schedule(pauseMillis, this::startPages);
        return;
      }
    }
    isActive = false;
  }
}
