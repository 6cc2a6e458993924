package io.oxbow.service;

import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait, up to a timeout, for the node's state to advance. They are grouped by a key,
 * so that an event retries only the requests that it concerns. Owned by one loop.
 */
public final class Waiters<K> {
  private final EventLoop loop;
  private final Map<K, Set<Waiter>> waitersByKey = new HashMap<>();
  private int waiterCount;

  public Waiters(EventLoop loop) {
    this.loop = loop;
  }

  public int size() {
    return waiterCount;
  }

  public boolean hasWaiters(K key) {
    return waitersByKey.containsKey(key);
  }

  /**
   * Runs {@code attempt} now, and again at each {@link #retry} of {@code key}, until it returns
   * true, which means that it answered the request. After {@code timeoutMillis} without that,
   * {@code onTimeout} runs instead.
   */
  public void await(K key, long timeoutMillis, BooleanSupplier attempt, Runnable onTimeout) {
    if (attempt.getAsBoolean()) {
      return;
    }
    if (timeoutMillis <= 0) {
      onTimeout.run();
      return;
    }
    Waiter waiter = new Waiter(attempt);
    waitersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(waiter);
    waiterCount++;
    waiter.timer =
        loop.schedule(
            timeoutMillis,
            () -> {
              removeWaiter(key, waiter);
              if (!attempt.getAsBoolean()) {
                onTimeout.run();
              }
            });
  }

  /** Retries the requests that wait on {@code key}, oldest first. */
  public void retry(K key) {
    Set<Waiter> waiters = waiterCount == 0 ? null : waitersByKey.get(key);
    if (waiters == null) {
      return;
    }
    List<Waiter> candidates = new ArrayList<>(waiters);
    for (Waiter waiter : candidates) {
      // An attempt may cause a nested retry, which must not run it a second time.
      if (!waiter.claimed) {
        waiter.claimed = true;
        waiter.claimed = waiter.attempt.getAsBoolean();
        if (waiter.claimed) {
          removeWaiter(key, waiter);
        }
      }
    }
  }

  /** Retries every request. {@code K} must have a hash code that is the same in every JVM. */
  public void retryAll() {
    new ArrayList<>(waitersByKey.keySet()).forEach(this::retry);
  }

  private void removeWaiter(K key, Waiter waiter) {
    waiter.claimed = true;
    if (waiter.timer != null) {
      waiter.timer.cancel();
    }
    Set<Waiter> waiters = waitersByKey.get(key);
    if (waiters != null && waiters.remove(waiter)) {
      waiterCount--;
      if (waiters.isEmpty()) {
        waitersByKey.remove(key);
      }
    }
  }

  private static final class Waiter {
    final BooleanSupplier attempt;
    EventLoop.@Nullable Timer timer;
    boolean claimed;

    Waiter(BooleanSupplier attempt) {
      this.attempt = attempt;
    }
  }
}
