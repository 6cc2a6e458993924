package io.oxbow.client;

import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.Scheduler;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The monitor that every thread holds while it is in a client's core, and the core's timers. All
 * threads are daemons that end when idle, so a client needs no closing.
 */
final class CoreLock implements Scheduler {
  private static final long IDLE_THREAD_SECONDS = 30;

  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(1, createThreadFactory("oxbow-timer"));

  /** Passes callbacks into the core until the core cancels it. */
  final class Gate implements Cancellable {
    private boolean isCancelled;

    void runCallback(Runnable callback) {
      synchronized (CoreLock.this) {
        if (!isCancelled) {
          callback.run();
        }
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  CoreLock() {
    timers.setKeepAliveTime(IDLE_THREAD_SECONDS, TimeUnit.SECONDS);
    timers.allowCoreThreadTimeOut(true);
    timers.setRemoveOnCancelPolicy(true);
  }

  static ThreadFactory createThreadFactory(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  static Executor createSerialExecutor(String name) {
    return new ThreadPoolExecutor(
        0,
        1,
        IDLE_THREAD_SECONDS,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        createThreadFactory(name));
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable task) {
    Gate gate = new Gate();
    Future<?> timer = timers.schedule(() -> runTimer(gate, task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> {
      gate.cancel();
      timer.cancel(false);
    };
  }

  private static void runTimer(Gate gate, Runnable task) {
    try {
      gate.runCallback(task);
    } catch (RuntimeException | Error e) {
      // The executor would keep it in a future that nobody reads.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
