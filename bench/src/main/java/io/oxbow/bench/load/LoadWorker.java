package io.oxbow.bench.load;

import io.netty.channel.EventLoop;
import io.oxbow.bench.measure.LatencyRecorder;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.checker.history.HistoryWriter;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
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
    Consumer<Throwable> failureHandler) {
  void incrementCount(LoadCounter counter) {
    measurements.addCount(counter, 1);
  }

  /** Runs {@code task} on the loop after a delay. An exception ends the run. */
  void scheduleTask(long delayMicros, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException exception) {
            failureHandler.accept(exception);
          }
        };
    if (!loop.isShuttingDown()) {
      var _ = loop.schedule(guardedTask, delayMicros, TimeUnit.MICROSECONDS);
    }
  }

  /** Runs {@code task} on the loop, from another thread, and waits for its result. */
  <T> T callTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  void runTask(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }
}
