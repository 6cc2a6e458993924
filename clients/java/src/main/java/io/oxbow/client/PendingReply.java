package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Result;
import io.oxbow.client.http.HttpCall;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.regex.Pattern;

/** A request that has been sent, and whose reply one thread takes once. */
final class PendingReply<T> {
  /** The requests that a node refuses if the session token names a lost commit. */
  private static final Pattern VIEW_READ =
      Pattern.compile("/v1/(records|indexes|watch|changes|writes/dry-run)");

  private final BlockingQueue<Result<T>> results = new ArrayBlockingQueue<>(1);
  private final CoreLock lock;
  private final Cancellable exchange;

  PendingReply(NodePool pool, CoreLock lock, Request<T> request) {
    this.lock = lock;
    synchronized (lock) {
      if (request instanceof HttpCall<?> call && VIEW_READ.matcher(call.target()).lookingAt()) {
        Problem fork = pool.takeUnreportedFork();
        if (fork != null) {
          throw new RefusedException(fork);
        }
      }
      exchange = pool.sendRequest(request, results::add);
    }
  }

  /** Blocks until the request ends. Throws {@link OxbowException} if it has failed. */
  T awaitReply() {
    return Objects.requireNonNull(awaitSuccess().value());
  }

  /** Like {@link #awaitReply}, with what is known about the other attempts. */
  Result<T> awaitSuccess() {
    try {
      Result<T> result = results.take();
      if (result.failure() != null) {
        throw OxbowException.fromFailure(result.failure());
      }
      return result;
    } catch (InterruptedException e) {
      cancel();
      throw UnavailableException.fromInterrupt();
    }
  }

  void cancel() {
    synchronized (lock) {
      exchange.cancel();
    }
  }
}
