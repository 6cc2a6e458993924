package io.oxbow.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses, apart from its disk. The server implements it with
 * threads and sockets, and the simulator with one seeded thread. Protocol logic therefore never
 * starts a thread, and never blocks on the completion of another task.
 */
public interface Environment {
  Clock getClock();

  /** Returns the random source. Any thread may use it. */
  RandomGenerator getRandom();

  Network getNetwork();

  Metrics getMetrics();

  /** Returns the loop on which client requests are served. */
  EventLoop getMainLoop();

  /** Starts another loop. Its tasks may block on the disk. */
  EventLoop createLoop(String name);

  /**
   * Like {@link #createLoop}, for short tasks that wait for the disk while a reply waits for them.
   */
  default EventLoop createSyncLoop(String name) {
    return createLoop(name);
  }

  /**
   * Like {@link #createLoop}, for a loop that also reads and writes the sockets of its links, so
   * that their messages wake no other thread. A task that blocks delays those messages.
   */
  default EventLoop createLinkLoop(String name) {
    return createLoop(name);
  }

  /** Starts a pool whose tasks run in any order. An exception from a task stops the node. */
  Executor createWorkerPool(String name, int threadCount);

  /** Starts a worker pool whose threads yield the processors to all others, if they can. */
  default Executor createBackgroundPool(String name, int threadCount) {
    return createWorkerPool(name, threadCount);
  }

  /**
   * Like {@link #createBackgroundPool}, for work that can fill every processor. Where that is safe,
   * it gets only the time that no other thread wants. So do the threads that its tasks start.
   */
  default Executor createIdlePool(String name, int threadCount) {
    return createBackgroundPool(name, threadCount);
  }

  /** Stops the node at once, because of an I/O error, damaged data or a broken invariant. */
  void stopNode(Throwable cause);
}
