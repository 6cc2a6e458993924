package io.oxbow.runtime;

import java.util.concurrent.Executor;

/** One thread that owns a piece of state. Tasks run one at a time, in submission order. */
public interface EventLoop extends Executor {
  /** Queues {@code task}. Any thread may call this. An exception from the task stops the node. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} on this loop after {@code delayMillis}. Any thread may call this. */
  Timer schedule(long delayMillis, Runnable task);

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Call it on the loop's own thread. */
    void cancel();
  }
}
