package io.oxbow.bench.load;

import io.netty.channel.EventLoop;
import io.oxbow.bench.measure.LatencyRecorder;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.checker.history.HistoryWriter;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.Scheduler;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An event loop, and the recorders that its sessions share without locks. */
record LoadWorker(
    EventLoop loop,
    HistoryWriter.Recorder history,
    Measurements measurements,
    LatencyRecorder latency,
    SplittableRandom random,
    Consumer<Throwable> failureHandler)
    implements Scheduler {
  void incrementCount(LoadCounter counter) {
    measurements.addCount(counter, 1);
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  void runAfterMicros(long delayMicros, Runnable task) {
    scheduleTask(delayMicros * 1_000, task);
  }

  /** Runs {@code task} on the loop after a delay. An exception ends the run. */
  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException exception) {
            failureHandler.accept(exception);
          }
        };
    if (loop.isShuttingDown()) {
      return Cancellable.NONE;
    }
    Future<?> timer = loop.schedule(guardedTask, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  /** Runs {@code task} on the loop, from another thread, and waits for its result. */
  <T> T callTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  void runTask(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }
}
