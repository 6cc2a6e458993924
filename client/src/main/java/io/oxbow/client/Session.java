package io.oxbow.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/**
 * A sequence of writes with a durable outbox. Thread-safe.
 *
 * <p>A submitted write stays in the outbox until its verdict. The session sends it, and sends it
 * again after a failover, a restart or a node's loss of it; it takes effect once. Three daemon
 * threads do that work.
 */
public final class Session implements Closeable {
  private final WriteWindow window;
  private final CallbackDispatcher callbacks;
  private final List<Thread> networkThreads;

  private Session(WriteWindow window, CallbackDispatcher callbacks, List<Thread> networkThreads) {
    this.window = window;
    this.callbacks = callbacks;
    this.networkThreads = networkThreads;
  }

  static Session start(
      String name, Outbox outbox, OxbowClient client, NodePool pool, SessionListener listener) {
    CallbackDispatcher callbacks = new CallbackDispatcher(listener);
    WriteWindow window =
        new WriteWindow(name, outbox, pool.getSessionTokens(), callbacks::queueEvent);
    startThread("callbacks", name, () -> callbacks.runCallbacks(window));
    List<Thread> networkThreads =
        List.of(
            startThread("sender", name, new WriteSender(window, pool, callbacks)),
            startThread(
                "follower", name, new VerdictFollower(name, window, client, pool, callbacks)));
    return new Session(window, callbacks, networkThreads);
  }

  /**
   * Returns once {@code call} is durable in the outbox. Reads include it after its acknowledgement.
   *
   * @throws UncheckedIOException if the outbox cannot store it; the write was then not submitted
   */
  public SubmittedWrite submitWrite(ProcedureCall call) {
    return submitWrites(List.of(call)).get(0);
  }

  /** Submits separate writes with consecutive sequences, with one sync of the outbox. */
  public List<SubmittedWrite> submitWrites(List<ProcedureCall> calls) {
    try {
      return window.addCalls(calls);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how many writes are in the outbox. */
  public int getPendingCount() {
    return window.getPendingCount();
  }

  /** Returns whether the listener received the outcome of every write within {@code timeout}. */
  public boolean awaitVerdicts(Duration timeout) throws InterruptedException {
    return window.awaitEmpty(timeout.toNanos());
  }

  /** Stops without waiting. Pending writes resume when the outbox is opened again. */
  @Override
  public void close() throws IOException {
    callbacks.close();
    networkThreads.forEach(Thread::interrupt);
    for (SubmittedWrite write : window.close()) {
      write.completeWithFailure(
          new UnavailableException(
              "the session was closed; sequence " + write.getSequence() + " stays in the outbox"));
    }
  }

  private static Thread startThread(String purpose, String session, Runnable task) {
    Thread thread = new Thread(task, "oxbow-" + purpose + "-" + session);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
