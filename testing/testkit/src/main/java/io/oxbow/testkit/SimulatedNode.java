package io.oxbow.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.LinkProtocol;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A machine: a disk, a wall clock and metrics that outlive its process, and the process's faults.
 */
public final class SimulatedNode {
  private final Simulation simulation;
  private final String name;
  private final String site;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final SimulatedMetrics metrics = new SimulatedMetrics();
  private @Nullable SimulatedProcess process;
  private @Nullable Consumer<Throwable> failureHandler;
  private int protocolVersion = LinkProtocol.CURRENT;
  private boolean powered = true;
  private boolean diskBlocked;
  private long wallClockOffsetMillis;
  private long backgroundDelayMillis;
  private final Map<String, Long> delayMillisByLoop = new HashMap<>();
  private long workerDelayMillis;
  private long lowPriorityDelayMillis;
  private long yieldMillis;

  SimulatedNode(Simulation simulation, String name, String site, SplittableRandom random) {
    this.simulation = simulation;
    this.name = name;
    this.site = site;
    this.random = random;
    disk = new SimulatedDisk(random.nextLong());
    disk.setCrashListener(() -> endProcess(false));
    disk.setSyncListener(
        () -> {
          if (diskBlocked && process != null) {
            process.blockTask();
          }
        });
  }

  public String getName() {
    return name;
  }

  public String getSite() {
    return site;
  }

  public int getProtocolVersion() {
    return protocolVersion;
  }

  /** Sets the highest link protocol of the node. Call it while the node has no links. */
  public void setProtocolVersion(int version) {
    protocolVersion = version;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedMetrics getMetrics() {
    return metrics;
  }

  /** Starts a process. The caller then builds the node's objects on the result and on the disk. */
  @CanIgnoreReturnValue
  public Environment start() {
    if (process != null) {
      throw new IllegalStateException("node " + name + " is running already");
    }
    disk.powerOn();
    powered = true;
    process = new SimulatedProcess(simulation, this, random.split());
    return process;
  }

  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Returns the environment of the running process. */
  public Environment getEnvironment() {
    if (process == null) {
      throw new IllegalStateException("node " + name + " is not running");
    }
    return process;
  }

  /** Cuts the power: the disk drops or tears what is not synced, and links go silent. */
  public void crash() {
    endProcess(false);
    disk.crash();
  }

  /** Kills the process: files keep what was written, and links are reset. */
  public void kill() {
    if (process != null) {
      endProcess(true);
      disk.close();
    }
  }

  /** Suspends every loop and pool of the process. Time passes, and messages wait. */
  public void pause() {
    if (process != null) {
      process.setPaused(true);
    }
  }

  public void resume() {
    if (process != null) {
      process.setPaused(false);
    }
  }

  /** Moves the wall clock, backwards for a negative {@code deltaMillis}. */
  public void jumpWallClock(long deltaMillis) {
    wallClockOffsetMillis += deltaMillis;
  }

  /** While {@code blocked}, a sync does not return, which stalls the loop that called it. */
  public void setDiskBlocked(boolean blocked) {
    diskBlocked = blocked;
    if (!blocked && process != null) {
      process.unblockTasks();
    }
  }

  /** Adds {@code delayMillis} to every task off the main loop, as a slow disk does. */
  public void setBackgroundDelayMillis(long delayMillis) {
    backgroundDelayMillis = delayMillis;
  }

  /** Adds {@code delayMillis} to every task of the loop {@code name}, as long work there does. */
  public void setLoopDelayMillis(String name, long delayMillis) {
    delayMillisByLoop.put(name, delayMillis);
  }

  /** Adds {@code delayMillis} to every task of a pool of normal priority, and to no loop's. */
  public void setWorkerDelayMillis(long delayMillis) {
    workerDelayMillis = delayMillis;
  }

  /** Adds {@code delayMillis} to every task of low priority, as a saturated processor does. */
  public void setLowPriorityDelayMillis(long delayMillis) {
    lowPriorityDelayMillis = delayMillis;
  }

  /**
   * Handles an exception from a task or a call to {@code stopNode}, after the process was killed.
   * Without a handler, the run fails with an {@link AssertionError}.
   */
  public void setFailureHandler(@Nullable Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  boolean isPowered() {
    return powered;
  }

  long getWallClockOffsetMillis() {
    return wallClockOffsetMillis;
  }

  /** Delays tasks that are scheduled without a delay, so that work in slices takes time. */
  public void setYieldMillis(long delayMillis) {
    yieldMillis = delayMillis;
  }

  long getYieldMillis() {
    return yieldMillis;
  }

  long getWorkerDelayMillis() {
    return workerDelayMillis;
  }

  long getLowPriorityDelayMillis() {
    return lowPriorityDelayMillis;
  }

  long getLoopDelayMillis(String name) {
    return delayMillisByLoop.getOrDefault(name, 0L);
  }

  long getBackgroundDelayMillis() {
    return backgroundDelayMillis;
  }

  /** Reports the failure in an event of its own, where no code of the node can catch it. */
  void failProcess(Throwable cause) {
    kill();
    Consumer<Throwable> handler = failureHandler;
    simulation.scheduleNanos(
        0,
        () -> {
          if (handler == null) {
            throw new AssertionError("node " + name + " failed " + simulation.describeRun(), cause);
          }
          handler.accept(cause);
        });
  }

  private void endProcess(boolean machineStaysUp) {
    powered = machineStaysUp;
    SimulatedProcess ended = process;
    process = null;
    metrics.clearGauges();
    if (ended != null) {
      ended.endProcess(machineStaysUp);
    }
  }
}
