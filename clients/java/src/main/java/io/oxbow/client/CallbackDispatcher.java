package io.oxbow.client;

import io.oxbow.client.core.StoredWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Calls the application's listener on the session's callback thread, so that a slow listener never
 * delays a write. Its state is guarded by the {@link CoreLock}, which no callback holds.
 */
final class CallbackDispatcher {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Outcomes that are confirmed together share one sync of the outbox. */
  private static final int MAX_UNCONFIRMED_COUNT = 1000;

  /** A call of the listener. {@code finishedWrite} is null unless it reports an outcome. */
  private record Event(
      @Nullable StoredWrite finishedWrite, Consumer<SessionListener> callback, Runnable onReturn) {}

  private final SessionListener listener;
  private final CoreLock lock;
  private final Consumer<StoredWrite> onDelivered;
  private final Executor thread;
  private final Deque<Event> events = new ArrayDeque<>();
  private final List<StoredWrite> deliveredWrites = new ArrayList<>();
  private final AtomicReference<@Nullable RuntimeException> latestError = new AtomicReference<>();
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private boolean isScheduled;
  private volatile boolean isClosed;

  CallbackDispatcher(
      String name, SessionListener listener, CoreLock lock, Consumer<StoredWrite> onDelivered) {
    this.listener = listener;
    this.lock = lock;
    this.onDelivered = onDelivered;
    this.thread = CoreLock.createSerialExecutor("oxbow-callbacks-" + name);
  }

  /** Queues a call that is not repeated if it throws. */
  void queueNotice(Consumer<SessionListener> callback) {
    queueEvent(new Event(null, callback, () -> {}));
  }

  /** Queues a call that is repeated until it returns. {@code onReturn} then runs under the lock. */
  void queueOutcome(StoredWrite write, Consumer<SessionListener> callback, Runnable onReturn) {
    queueEvent(new Event(write, callback, onReturn));
  }

  private void queueEvent(Event event) {
    events.add(event);
    if (!isScheduled) {
      isScheduled = true;
      thread.execute(this::runEvents);
    }
  }

  /** Replaces an error that was not delivered yet. */
  void reportError(RuntimeException failure) {
    if (latestError.getAndSet(failure) == null) {
      thread.execute(() -> callOnError(Objects.requireNonNull(latestError.getAndSet(null))));
    }
  }

  void close() {
    isClosed = true;
    events.clear();
    confirmDeliveries();
  }

  private void runEvents() {
    for (Event event = takeEvent(null); event != null; event = takeEvent(event)) {
      try {
        event.callback().accept(listener);
        backoffNanos = MIN_BACKOFF_NANOS;
      } catch (Throwable e) {
        callOnError(
            e instanceof RuntimeException failure
                ? failure
                : new IllegalStateException("a SessionListener threw " + e, e));
        if (event.finishedWrite() != null) {
          retryLater(event);
          return;
        }
      }
    }
  }

  private @Nullable Event takeEvent(@Nullable Event delivered) {
    synchronized (lock) {
      if (delivered != null && delivered.finishedWrite() != null) {
        deliveredWrites.add(delivered.finishedWrite());
        delivered.onReturn().run();
      }
      if (events.isEmpty() || deliveredWrites.size() == MAX_UNCONFIRMED_COUNT) {
        confirmDeliveries();
      }
      isScheduled = !events.isEmpty();
      return events.poll();
    }
  }

  private void retryLater(Event event) {
    synchronized (lock) {
      if (!isClosed) {
        confirmDeliveries();
        events.addFirst(event);
        lock.scheduleTask(backoffNanos, () -> thread.execute(this::runEvents));
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      }
    }
  }

  private void confirmDeliveries() {
    deliveredWrites.forEach(onDelivered);
    deliveredWrites.clear();
  }

  private void callOnError(RuntimeException failure) {
    try {
      if (!isClosed) {
        listener.onError(failure);
      }
    } catch (Throwable e) {
      Logger.getLogger(Session.class.getName()).log(Level.SEVERE, "onError threw an exception", e);
    }
  }
}
