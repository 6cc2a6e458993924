package io.oxbow.commit;

import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds tasks back from a loop until the objects that they use have been constructed. */
final class DeferredLoop implements EventLoop {
  private final EventLoop loop;
  private @Nullable List<Runnable> deferredTasks = new ArrayList<>();

  DeferredLoop(EventLoop loop) {
    this.loop = loop;
  }

  synchronized void start() {
    if (deferredTasks != null) {
      deferredTasks.forEach(loop::execute);
      deferredTasks = null;
    }
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (deferredTasks == null) {
      loop.execute(task);
    } else {
      deferredTasks.add(task);
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return loop.schedule(delayMillis, () -> execute(task));
  }
}
