package io.oxbow.testkit;

import static io.oxbow.testkit.Simulation.NANOS_PER_MILLI;

import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Runs tasks in order, each after a random delay that stands for its execution time. */
final class SimulatedLoop implements EventLoop {
  private final SimulatedProcess process;
  private final LongSupplier delayNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final NavigableMap<Long, Queue<Runnable>> timersByDeadline = new TreeMap<>();

  SimulatedLoop(SimulatedProcess process, LongSupplier delayNanos) {
    this.process = process;
    this.delayNanos = delayNanos;
  }

  @Override
  public void execute(Runnable task) {
    process.runAfterBlockedSync(() -> addTask(task));
  }

  private void addTask(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      scheduleFirstTask();
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    ScheduledTask scheduled = new ScheduledTask(task);
    long waitMillis = delayMillis <= 0 ? process.getYieldMillis() : delayMillis;
    long waitNanos = Math.clamp(waitMillis, 0, Integer.MAX_VALUE * 1000L) * NANOS_PER_MILLI;
    long deadlineNanos = process.getMonotonicNanos() + waitNanos;
    timersByDeadline.computeIfAbsent(deadlineNanos, _ -> new ArrayDeque<>()).add(scheduled);
    process.scheduleTask(waitNanos, this::queueFirstTimer);
    return scheduled;
  }

  /** Takes the earliest timer, so that timers keep their order when a pause ends. */
  private void queueFirstTimer() {
    Queue<Runnable> timers = timersByDeadline.firstEntry().getValue();
    execute(timers.remove());
    if (timers.isEmpty()) {
      timersByDeadline.pollFirstEntry();
    }
  }

  private void scheduleFirstTask() {
    process.scheduleTask(delayNanos.getAsLong(), this::runFirstTask);
  }

  private void runFirstTask() {
    tasks.element().run();
    process.runAfterBlockedSync(this::finishFirstTask);
  }

  private void finishFirstTask() {
    tasks.remove();
    if (!tasks.isEmpty()) {
      scheduleFirstTask();
    }
  }

  private static final class ScheduledTask implements Runnable, Timer {
    private final Runnable task;
    private boolean cancelled;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
