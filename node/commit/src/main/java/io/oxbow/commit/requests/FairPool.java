package io.oxbow.commit.requests;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.RoundRobinQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Threads of low priority, on which principals take turns. Owned by the main loop. */
final class FairPool {
  private final EventLoop loop;
  private final Executor threads;
  private final int threadCount;
  private final RoundRobinQueue<Runnable> waitingTasks = new RoundRobinQueue<>();
  private int runningCount;

  FairPool(Environment environment, String name, int threadCount) {
    this.loop = environment.getMainLoop();
    this.threads = environment.createBackgroundPool(name, threadCount);
    this.threadCount = threadCount;
  }

  /** Runs {@code task} on a thread, and then its result on the main loop. */
  void submitTask(String principal, Supplier<Runnable> task) {
    waitingTasks.add(
        principal,
        () -> {
          Runnable continuation = task.get();
          loop.execute(
              () -> {
                runningCount--;
                startTasks();
                continuation.run();
              });
        });
    startTasks();
  }

  private void startTasks() {
    while (runningCount < threadCount && !waitingTasks.isEmpty()) {
      runningCount++;
      threads.execute(waitingTasks.remove());
    }
  }
}
