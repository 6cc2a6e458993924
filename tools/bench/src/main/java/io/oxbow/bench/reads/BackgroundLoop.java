package io.oxbow.bench.reads;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.measure.WallClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats a step on threads of its own until it is closed. A failed step fails {@link #close}. */
final class BackgroundLoop implements AutoCloseable {
  private final List<CompletableFuture<Void>> threads = new ArrayList<>();
  private volatile boolean isClosed;

  /**
   * Each thread starts a step of {@code createStep} every {@code intervalMicros}, or when it can.
   */
  BackgroundLoop(int threadCount, long intervalMicros, Supplier<Runnable> createStep) {
    for (int index = 0; index < threadCount; index++) {
      Runnable step = createStep.get();
      long startMicros = WallClock.getMicros() + intervalMicros * index / threadCount;
      threads.add(
          CompletableFuture.runAsync(
              () -> repeatStep(step, startMicros, intervalMicros),
              task -> Thread.ofPlatform().daemon().start(task)));
    }
  }

  private void repeatStep(Runnable step, long startMicros, long intervalMicros) {
    for (long dueMicros = startMicros; !isClosed; dueMicros += intervalMicros) {
      WallClock.sleepUntil(dueMicros);
      step.run();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(ParallelTasks::awaitResult);
  }
}
