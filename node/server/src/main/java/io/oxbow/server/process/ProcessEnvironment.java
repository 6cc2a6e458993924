package io.oxbow.server.process;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Network;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The environment of a node that runs on real threads, sockets and clocks. Thread-safe. */
public final class ProcessEnvironment implements Environment, Clock {
  /** Seeded by the kernel, since origin ids must differ even between clones of one machine. */
  private final RandomGenerator random = new SecureRandom();

  private final NodeThreads threads;
  private final Network network;
  private final Metrics metrics;

  public ProcessEnvironment(NodeThreads threads, Network network, Metrics metrics) {
    this.threads = threads;
    this.network = network;
    this.metrics = metrics;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  @Override
  public EventLoop getMainLoop() {
    return threads.getMainLoop();
  }

  @Override
  public EventLoop createLoop(String name) {
    return threads.createLoop(name);
  }

  @Override
  public EventLoop createSyncLoop(String name) {
    EventLoop loop = createLoop(name);
    loop.execute(() -> TimeSlices.setForCurrentThread(TimeSlices.SYNC_LOOP_NANOS));
    return loop;
  }

  @Override
  public EventLoop createLinkLoop(String name) {
    return threads.createLinkLoop(name);
  }

  @Override
  public Executor createWorkerPool(String name, int threadCount) {
    return threads.createWorkerPool(name, threadCount);
  }

  @Override
  public Executor createBackgroundPool(String name, int threadCount) {
    Executor pool = threads.createWorkerPool(name, threadCount);
    return task ->
        pool.execute(
            () -> {
              ThreadPriority.lowerCurrentThread();
              task.run();
            });
  }

  /** A thread without privileges cannot leave the idle class, so each class has its own threads. */
  @Override
  public Executor createIdlePool(String name, int threadCount) {
    Executor backgroundPool = createBackgroundPool(name, threadCount);
    Executor idlePool = threads.createWorkerPool(name, threadCount);
    ForeignCpuLoad foreignLoad =
        new ForeignCpuLoad(Path.of("/proc"), Runtime.getRuntime().availableProcessors());
    return task -> {
      boolean isIdle = foreignLoad.isLow(getMonotonicMillis());
      (isIdle ? idlePool : backgroundPool)
          .execute(
              () -> {
                if (isIdle) {
                  TimeSlices.enterIdleClass();
                }
                task.run();
                foreignLoad.sampleLoad(getMonotonicMillis());
              });
    };
  }

  @Override
  public void stopNode(Throwable cause) {
    threads.reportFailure(cause);
  }
}
