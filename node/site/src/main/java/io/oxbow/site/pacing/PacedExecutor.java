package io.oxbow.site.pacing;

import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Runs deletions of large files on a loop, in order and spread over time. A file system that
 * discards the freed blocks of many at once delays every sync on the device. Thread-safe.
 */
public final class PacedExecutor implements Executor {
  private static final long MAX_INTERVAL_MILLIS = 500;

  /** A longer queue shortens the interval, which bounds the space that awaits deletion. */
  private static final long QUEUE_MILLIS = 30_000;

  private final EventLoop loop;

  /** Owned by {@code loop}. A timer is pending while it is not empty. */
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  public PacedExecutor(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(
        () -> {
          tasks.add(task);
          if (tasks.size() == 1) {
            scheduleNextTask();
          }
        });
  }

  private void scheduleNextTask() {
    loop.schedule(
        Math.min(MAX_INTERVAL_MILLIS, QUEUE_MILLIS / tasks.size()),
        () -> {
          tasks.removeFirst().run();
          if (!tasks.isEmpty()) {
            scheduleNextTask();
          }
        });
  }
}
