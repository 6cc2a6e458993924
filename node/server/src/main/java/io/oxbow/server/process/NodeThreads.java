package io.oxbow.server.process;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorGroup;
import io.oxbow.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * All threads of one node. The main loop is a socket thread, so a request is read, served and
 * answered without a hop. An exception from any task goes to the failure handler. Thread-safe.
 */
public final class NodeThreads {
  private static final long WORKER_IDLE_TIMEOUT_SECONDS = 30;

  private final Consumer<Throwable> failureHandler;
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final EventLoopGroup mainGroup;
  private final ThreadLoop mainLoop;
  private volatile boolean isStopping;

  public NodeThreads(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    mainGroup = createIoGroup("main-loop", 1);
    mainLoop = new ThreadLoop(this, mainGroup.next());
  }

  public ThreadLoop getMainLoop() {
    return mainLoop;
  }

  /** Returns the group whose only thread is the main loop. */
  public EventLoopGroup getMainGroup() {
    return mainGroup;
  }

  public EventLoopGroup createIoGroup(String name, int threadCount) {
    EventLoopGroup group = IoThreads.createGroup(name, threadCount);
    executors.add(group);
    return group;
  }

  public EventLoop createLoop(String name) {
    DefaultEventExecutor executor = new DefaultEventExecutor(new DefaultThreadFactory(name));
    executors.add(executor);
    return new ThreadLoop(this, executor);
  }

  /** Starts a loop on a socket thread of its own. */
  public EventLoop createLinkLoop(String name) {
    return new ThreadLoop(this, createIoGroup(name, 1).next());
  }

  /** Returns a pool whose threads start on demand and end when idle. Callers bound its queue. */
  public Executor createWorkerPool(String name, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            WORKER_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name));
    pool.allowCoreThreadTimeOut(true);
    executors.add(pool);
    return task -> submitTask(pool, task);
  }

  /** Runs {@code task} on the calling thread, with the failure handling of a queued task. */
  public void runTask(Runnable task) {
    if (isStopping) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  public void reportFailure(Throwable cause) {
    if (!isStopping) {
      failureHandler.accept(cause);
    }
  }

  /** Drops queued tasks and closes all sockets. Returns whether every thread ended in time. */
  public boolean stopAll(long timeoutMillis) throws InterruptedException {
    isStopping = true;
    for (ExecutorService executor : executors) {
      if (executor instanceof EventExecutorGroup group) {
        var _ = group.shutdownGracefully(0, timeoutMillis, TimeUnit.MILLISECONDS);
      } else {
        executor.shutdown();
      }
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    for (ExecutorService executor : executors) {
      if (!executor.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        return false;
      }
    }
    return true;
  }

  void submitTask(Executor executor, Runnable task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      reportFailure(e);
    }
  }
}
