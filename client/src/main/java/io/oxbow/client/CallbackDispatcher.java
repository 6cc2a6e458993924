package io.oxbow.client;

import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the application's listener on the session's callback thread, so that a slow listener never
 * delays a write. Any thread may queue events.
 */
final class CallbackDispatcher {
  private final SessionListener listener;
  private final Queue<Consumer<SessionListener>> events = new ArrayDeque<>();
  private @Nullable RuntimeException latestError;
  private boolean signalled;
  private boolean closed;

  CallbackDispatcher(SessionListener listener) {
    this.listener = listener;
  }

  synchronized void queueEvent(Consumer<SessionListener> event) {
    events.add(event);
    deliverVerdicts();
  }

  /** Replaces an error that was not delivered yet. */
  synchronized void reportError(RuntimeException failure) {
    latestError = failure;
    deliverVerdicts();
  }

  /** Wakes the callback thread, since writes may have been resolved. */
  synchronized void deliverVerdicts() {
    signalled = true;
    notifyAll();
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  void runCallbacks(WriteWindow window) {
    try {
      while (awaitSignal()) {
        // A resolved write's refusal is already queued, and so is delivered before it is finished.
        List<PendingWrite> resolved = window.getResolvedPrefix();
        takeEvents().forEach(this::callListener);
        if (!resolved.isEmpty()) {
          finishWrites(window, resolved);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void finishWrites(WriteWindow window, List<PendingWrite> resolved) {
    for (PendingWrite write : resolved) {
      WriteReply verdict = write.verdict;
      if (write.finalProblem == null && verdict != null) {
        callListener(target -> target.onVerdict(write.body, verdict));
        write.handle.completeVerdict(verdict);
      }
    }
    try {
      window.finishWrites(resolved.get(resolved.size() - 1).sequence);
    } catch (IOException e) {
      callListener(target -> target.onError(new UncheckedIOException(e)));
    }
  }

  private synchronized boolean awaitSignal() throws InterruptedException {
    while (!signalled && !closed) {
      wait();
    }
    signalled = false;
    return !closed;
  }

  private synchronized List<Consumer<SessionListener>> takeEvents() {
    RuntimeException error = latestError;
    if (error != null) {
      events.add(target -> target.onError(error));
      latestError = null;
    }
    List<Consumer<SessionListener>> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  private void callListener(Consumer<SessionListener> event) {
    try {
      event.accept(listener);
    } catch (RuntimeException e) {
      System.getLogger(Session.class.getName())
          .log(System.Logger.Level.ERROR, "a SessionListener threw an exception", e);
    }
  }
}
