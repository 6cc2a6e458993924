package io.oxbow.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * One node's attempts that are still open although another node has answered. Cancelling an attempt
 * closes its connection, and the slow node would pay for a new TLS handshake. Thread-safe.
 */
final class LateAttempts {
  private static final int MAX_ATTEMPTS = 2;

  private final List<Future<?>> attempts = new ArrayList<>();

  /** Lets {@code attempt} run for {@code timeoutNanos} more, or cancels it if too many do. */
  synchronized void addAttempt(Future<?> attempt, long timeoutNanos) {
    attempts.removeIf(Future::isDone);
    if (timeoutNanos <= 0 || attempts.size() >= MAX_ATTEMPTS) {
      attempt.cancel(true);
      return;
    }
    attempts.add(attempt);
    CompletableFuture.delayedExecutor(timeoutNanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(() -> attempt.cancel(true));
  }
}
