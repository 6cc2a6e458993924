package io.oxbow.consensus;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** An environment whose log syncs can be held back while the rest of the member runs. */
final class SyncStallingEnvironment implements Environment {
  private final Environment delegate;
  private final List<Runnable> heldSubmissions = new ArrayList<>();
  private boolean stalled;

  /** Thrown by the next call of {@link #getRandom} from within MicroRaft, unless it is null. */
  RuntimeException libraryFailure;

  SyncStallingEnvironment(Environment delegate) {
    this.delegate = delegate;
  }

  void setStalled(boolean stalled) {
    this.stalled = stalled;
    if (!stalled) {
      heldSubmissions.forEach(Runnable::run);
      heldSubmissions.clear();
    }
  }

  @Override
  public EventLoop createLoop(String name) {
    EventLoop loop = delegate.createLoop(name);
    if (!name.equals("raft-sync")) {
      return loop;
    }
    return new EventLoop() {
      @Override
      public void execute(Runnable task) {
        heldSubmissions.add(() -> loop.execute(task));
        setStalled(stalled);
      }

      @Override
      public Timer schedule(long delayMillis, Runnable task) {
        return loop.schedule(delayMillis, task);
      }
    };
  }

  @Override
  public Clock getClock() {
    return delegate.getClock();
  }

  @Override
  public RandomGenerator getRandom() {
    RuntimeException failure = libraryFailure;
    if (failure != null
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(frame -> frame.getClassName().startsWith("io.microraft")))) {
      libraryFailure = null;
      throw failure;
    }
    return delegate.getRandom();
  }

  @Override
  public Network getNetwork() {
    return delegate.getNetwork();
  }

  @Override
  public Metrics getMetrics() {
    return delegate.getMetrics();
  }

  @Override
  public EventLoop getMainLoop() {
    return delegate.getMainLoop();
  }

  @Override
  public Executor createWorkerPool(String name, int threadCount) {
    return delegate.createWorkerPool(name, threadCount);
  }

  @Override
  public void stopNode(Throwable cause) {
    delegate.stopNode(cause);
  }
}
