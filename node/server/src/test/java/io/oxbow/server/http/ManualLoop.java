package io.oxbow.server.http;

import io.oxbow.runtime.EventLoop;
import java.util.List;

/** Runs tasks at once, and collects in {@code timers} those that the test must run. */
record ManualLoop(List<Runnable> timers) implements EventLoop {
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }
}
