package io.oxbow.commit.execution.replay;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A part of a process's {@link Environment} whose tasks can be ended, so that their store can be
 * closed while the process goes on. It has no metrics. Thread-safe.
 */
final class StoppableEnvironment implements Environment {
  private final Environment parent;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private int runningTaskCount;
  private boolean isStopping;

  StoppableEnvironment(Environment parent) {
    this.parent = parent;
  }

  /** Drops all later tasks. The result completes once none is running. */
  synchronized CompletableFuture<Void> stopTasks() {
    isStopping = true;
    completeIfIdle();
    return stopped;
  }

  @Override
  public Clock getClock() {
    return parent.getClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return parent.getRandom();
  }

  @Override
  public Network getNetwork() {
    return parent.getNetwork();
  }

  @Override
  public Metrics getMetrics() {
    return Metrics.DISCARDING;
  }

  @Override
  public EventLoop getMainLoop() {
    return wrapLoop(parent.getMainLoop());
  }

  @Override
  public EventLoop createLoop(String name) {
    return wrapLoop(parent.createLoop(name));
  }

  @Override
  public Executor createWorkerPool(String name, int threadCount) {
    Executor pool = parent.createWorkerPool(name, threadCount);
    return task -> pool.execute(() -> runTask(task));
  }

  @Override
  public void stopNode(Throwable cause) {
    parent.stopNode(cause);
  }

  private EventLoop wrapLoop(EventLoop loop) {
    return new EventLoop() {
      @Override
      public void execute(Runnable task) {
        loop.execute(() -> runTask(task));
      }

      @Override
      public Timer schedule(long delayMillis, Runnable task) {
        return loop.schedule(delayMillis, () -> runTask(task));
      }
    };
  }

  private void runTask(Runnable task) {
    synchronized (this) {
      if (isStopping) {
        return;
      }
      runningTaskCount++;
    }
    task.run();
    synchronized (this) {
      runningTaskCount--;
      completeIfIdle();
    }
  }

  private void completeIfIdle() {
    if (isStopping && runningTaskCount == 0) {
      stopped.complete(null);
    }
  }
}
