package io.oxbow.client;

import io.oxbow.client.core.StoredWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Calls the application's listener on the session's callback thread, so that a slow listener never
 * delays a write. A principal's events wait while the token is another's. Its state is guarded by
 * the {@link CoreLock}, which no callback holds.
 */
final class CallbackDispatcher {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Outcomes that are confirmed together share one sync of the outbox. */
  private static final int MAX_UNCONFIRMED_COUNT = 1000;

  private static final long PRINCIPAL_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A call of the listener. {@code finishedWrite} is null unless it reports an outcome. */
  private record Event(
      @Nullable StoredWrite finishedWrite, Consumer<SessionListener> callback, Runnable onReturn) {}

  /** One principal's events, in order. */
  private static final class EventQueue {
    final Deque<Event> events = new ArrayDeque<>();
    long backoffNanos = MIN_BACKOFF_NANOS;
    boolean isBackingOff;
  }

  private final SessionListener listener;
  private final CoreLock lock;
  private final Consumer<StoredWrite> onDelivered;
  private final Executor thread;
  private final Predicate<String> isSignedIn;
  private final Map<String, EventQueue> queues = new LinkedHashMap<>();
  private final List<StoredWrite> deliveredWrites = new ArrayList<>();
  private final AtomicReference<@Nullable RuntimeException> latestError = new AtomicReference<>();
  private boolean isScheduled;
  private boolean isCheckScheduled;
  private volatile boolean isClosed;

  CallbackDispatcher(
      String name,
      SessionListener listener,
      CoreLock lock,
      Predicate<String> isSignedIn,
      Consumer<StoredWrite> onDelivered) {
    this.isSignedIn = isSignedIn;
    this.listener = listener;
    this.lock = lock;
    this.onDelivered = onDelivered;
    this.thread = CoreLock.createSerialExecutor("oxbow-callbacks-" + name);
  }

  /** Queues a call that is not repeated if it throws. */
  void queueNotice(StoredWrite write, Consumer<SessionListener> callback) {
    queueEvent(write.principal(), new Event(null, callback, () -> {}));
  }

  /** Queues a call that is repeated until it returns. {@code onReturn} then runs under the lock. */
  void queueOutcome(StoredWrite write, Consumer<SessionListener> callback, Runnable onReturn) {
    queueEvent(write.principal(), new Event(write, callback, onReturn));
  }

  private void queueEvent(String principal, Event event) {
    queues.computeIfAbsent(principal, key -> new EventQueue()).events.add(event);
    scheduleEvents();
  }

  private void scheduleEvents() {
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
    queues.clear();
    confirmDeliveries();
  }

  private void runEvents() {
    while (true) {
      EventQueue queue;
      Event event;
      synchronized (lock) {
        queue = findReadyQueue();
        if (queue == null || deliveredWrites.size() == MAX_UNCONFIRMED_COUNT) {
          confirmDeliveries();
        }
        if (queue == null) {
          isScheduled = false;
          return;
        }
        event = queue.events.getFirst();
      }
      boolean hasReturned = callListener(event);
      synchronized (lock) {
        finishEvent(queue, event, hasReturned);
      }
    }
  }

  private @Nullable EventQueue findReadyQueue() {
    boolean isAnyWaiting = false;
    for (Map.Entry<String, EventQueue> entry : queues.entrySet()) {
      EventQueue queue = entry.getValue();
      if (!queue.events.isEmpty() && !queue.isBackingOff) {
        if (isSignedIn.test(entry.getKey())) {
          return queue;
        }
        isAnyWaiting = true;
      }
    }
    if (isAnyWaiting && !isCheckScheduled) {
      isCheckScheduled = true;
      lock.scheduleTask(
          PRINCIPAL_CHECK_NANOS,
          () -> {
            isCheckScheduled = false;
            scheduleEvents();
          });
    }
    return null;
  }

  private boolean callListener(Event event) {
    try {
      event.callback().accept(listener);
      return true;
    } catch (Throwable e) {
      callOnError(
          e instanceof RuntimeException failure
              ? failure
              : new IllegalStateException("a SessionListener threw " + e, e));
      return false;
    }
  }

  private void finishEvent(EventQueue queue, Event event, boolean hasReturned) {
    StoredWrite write = event.finishedWrite();
    if (write != null && !hasReturned) {
      queue.isBackingOff = true;
      lock.scheduleTask(
          queue.backoffNanos,
          () -> {
            queue.isBackingOff = false;
            scheduleEvents();
          });
      queue.backoffNanos = Math.min(2 * queue.backoffNanos, MAX_BACKOFF_NANOS);
      return;
    }
    queue.events.removeFirst();
    if (write != null) {
      queue.backoffNanos = MIN_BACKOFF_NANOS;
      deliveredWrites.add(write);
      event.onReturn().run();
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
