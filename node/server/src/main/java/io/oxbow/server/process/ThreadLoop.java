package io.oxbow.server.process;

import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.oxbow.runtime.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on one Netty thread. Netty collects due timers once per turn, so a task that is
 * scheduled with no delay runs after the next socket poll, which is how long work yields.
 */
public final class ThreadLoop implements EventLoop {
  private final NodeThreads threads;
  private final EventExecutor executor;

  ThreadLoop(NodeThreads threads, EventExecutor executor) {
    this.threads = threads;
    this.executor = executor;
  }

  public boolean isCurrentThread() {
    return executor.inEventLoop();
  }

  /** Returns this loop's thread if sockets can be registered with it, and otherwise null. */
  public @Nullable IoEventLoop findSocketThread() {
    return executor instanceof IoEventLoop socketThread ? socketThread : null;
  }

  @Override
  public void execute(Runnable task) {
    threads.submitTask(executor, task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    try {
      Future<?> future =
          executor.schedule(() -> threads.runTask(task), delayMillis, TimeUnit.MILLISECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      threads.reportFailure(e);
      return () -> {};
    }
  }

  /** Runs {@code task} every {@code intervalMillis}, until the node stops. */
  public void scheduleRepeatedly(long intervalMillis, Runnable task) {
    schedule(
        intervalMillis,
        () -> {
          task.run();
          scheduleRepeatedly(intervalMillis, task);
        });
  }
}
