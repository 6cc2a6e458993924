package io.oxbow.site.request;

import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.replica.CommittedPrefix;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads large pages on a worker, so that they delay no other request. Owned by the main loop. */
public final class PageReader {
  /** Bounds the snapshots and the copies of tentative values that wait for the worker. */
  private static final int MAX_OPEN_READS = 16;

  private final EventLoop mainLoop;
  private final Executor worker;
  private int openReadCount;

  public PageReader(Environment environment) {
    this(environment, "page-reader");
  }

  PageReader(Environment environment, String workerName) {
    mainLoop = environment.getMainLoop();
    worker = environment.createWorkerPool(workerName, 1);
  }

  boolean isBusy() {
    return openReadCount >= MAX_OPEN_READS;
  }

  /** Runs {@code read} on the state of {@code prefix}, and then {@code onRead} on the main loop. */
  <T extends @Nullable Object> void readPage(
      CommittedPrefix prefix, Function<StateView, T> read, Consumer<T> onRead) {
    openReadCount++;
    StateView state = prefix.retainState();
    worker.execute(
        () -> {
          T page;
          try {
            page = read.apply(state);
          } finally {
            prefix.releaseState();
          }
          mainLoop.execute(
              () -> {
                openReadCount--;
                onRead.accept(page);
              });
        });
  }
}
