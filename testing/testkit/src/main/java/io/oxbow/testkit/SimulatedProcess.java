package io.oxbow.testkit;

import static io.oxbow.testkit.Simulation.NANOS_PER_MILLI;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** One run of a node's process. Once it has ended, none of its tasks runs again. */
public final class SimulatedProcess implements Environment, Clock {
  public static final long WALL_CLOCK_START_MILLIS = 1_767_225_600_000L; // 2026-01-01T00:00Z
  private static final long MAX_MAIN_DELAY_NANOS = 20_000;
  private static final long MAX_BACKGROUND_DELAY_NANOS = 400_000;
  private static final long MAX_STALL_NANOS = 20 * NANOS_PER_MILLI;
  private static final int TASKS_PER_STALL = 200;

  private final Simulation simulation;
  private final SimulatedNode node;
  private final SplittableRandom schedulingRandom;
  private final SplittableRandom nodeRandom;
  private final long monotonicOffsetNanos;
  private final SimulatedSockets sockets;
  private final EventLoop mainLoop;
  private final List<Runnable> suspendedTasks = new ArrayList<>();
  private final List<Runnable> blockedActions = new ArrayList<>();
  private boolean isTaskRunning;
  private boolean isTaskBlocked;
  private boolean paused;
  private boolean ended;

  SimulatedProcess(Simulation simulation, SimulatedNode node, SplittableRandom random) {
    this.simulation = simulation;
    this.node = node;
    schedulingRandom = random;
    nodeRandom = random.split();
    // Monotonic time has no meaning across processes, and this exposes code that assumes one.
    monotonicOffsetNanos = random.nextLong(1L << 40, 1L << 50);
    sockets = new SimulatedSockets(simulation, node);
    mainLoop = new SimulatedLoop(this, () -> random.nextLong(1000, MAX_MAIN_DELAY_NANOS));
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOffsetNanos + simulation.getNowNanos();
  }

  @Override
  public long getWallClockMillis() {
    return WALL_CLOCK_START_MILLIS + node.getWallClockOffsetMillis() + simulation.getNowMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return nodeRandom;
  }

  @Override
  public Network getNetwork() {
    return sockets;
  }

  @Override
  public Metrics getMetrics() {
    return node.getMetrics();
  }

  @Override
  public EventLoop getMainLoop() {
    return mainLoop;
  }

  @Override
  public EventLoop createLoop(String name) {
    return new SimulatedLoop(
        this, () -> drawBackgroundDelayNanos() + node.getLoopDelayMillis(name) * NANOS_PER_MILLI);
  }

  @Override
  public Executor createWorkerPool(String name, int threadCount) {
    return createPool(node::getWorkerDelayMillis);
  }

  @Override
  public Executor createBackgroundPool(String name, int threadCount) {
    return createPool(node::getLowPriorityDelayMillis);
  }

  private Executor createPool(LongSupplier delayMillis) {
    return task ->
        runAfterBlockedSync(
            () ->
                scheduleTask(
                    drawBackgroundDelayNanos() + delayMillis.getAsLong() * NANOS_PER_MILLI, task));
  }

  @Override
  public void stopNode(Throwable cause) {
    if (!ended) {
      node.failProcess(cause);
    }
  }

  SimulatedSockets getSockets() {
    return sockets;
  }

  void scheduleTask(long delayNanos, Runnable task) {
    if (!ended) {
      simulation.scheduleNanos(delayNanos, () -> runTask(task));
    }
  }

  /**
   * Marks the running task as blocked in a sync. One thread cannot suspend it, so it runs to its
   * end; its loop, and the tasks that it submits from here on, wait for {@link #unblockTasks}.
   */
  void blockTask() {
    isTaskBlocked = isTaskRunning;
  }

  /** Runs {@code action} now, unless the running task is blocked. */
  void runAfterBlockedSync(Runnable action) {
    if (isTaskBlocked) {
      blockedActions.add(action);
    } else {
      action.run();
    }
  }

  void unblockTasks() {
    blockedActions.forEach(action -> scheduleTask(0, action));
    blockedActions.clear();
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      suspendedTasks.forEach(task -> scheduleTask(0, task));
      suspendedTasks.clear();
    }
  }

  void endProcess(boolean machineStaysUp) {
    ended = true;
    suspendedTasks.clear();
    sockets.abortLinks(machineStaysUp);
  }

  private void runTask(Runnable task) {
    if (ended) {
      return;
    }
    if (paused) {
      suspendedTasks.add(task);
      return;
    }
    isTaskRunning = true;
    try {
      task.run();
    } catch (RuntimeException | SimulatedCrash e) {
      stopNode(e);
    } finally {
      isTaskRunning = false;
      isTaskBlocked = false;
    }
  }

  long getYieldMillis() {
    return node.getYieldMillis();
  }

  private long drawBackgroundDelayNanos() {
    long maxNanos =
        schedulingRandom.nextInt(TASKS_PER_STALL) == 0
            ? MAX_STALL_NANOS
            : MAX_BACKGROUND_DELAY_NANOS;
    return schedulingRandom.nextLong(1000, maxNanos)
        + node.getBackgroundDelayMillis() * NANOS_PER_MILLI;
  }
}
