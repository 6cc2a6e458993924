package io.oxbow.client;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * One request's attempts at a site's nodes, owned by the calling thread.
 *
 * <p>A node that fails is followed by the next at once. A silent one may be paused or merely slow,
 * so its attempt stays open while the next node is asked too, and the first answer counts.
 */
final class Exchange {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Runs blocking sends. {@code sendAsync} completes on the common pool, which has one thread on a
   * small device, and the caller may be that thread. The request permits bound these threads.
   */
  private static final ExecutorService ATTEMPT_THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "oxbow-request");
            thread.setDaemon(true);
            return thread;
          });

  private record Completion(
      int nodeIndex,
      long latencyNanos,
      @Nullable HttpResponse<byte[]> response,
      @Nullable Throwable failure) {}

  private final NodePool pool;
  private final Request request;
  private final FailoverTimeout failoverTimeout;
  private final long deadlineNanos;
  private final int firstIndex;
  private final Map<Integer, Future<?>> openAttempts = new HashMap<>();
  private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();

  /** Nodes whose failure a quick retry will not cure. */
  private final Set<Integer> exhaustedNodes = new HashSet<>();

  private int attemptCount;
  private long nextAttemptNanos = System.nanoTime();
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private boolean unansweredAttempt;
  private @Nullable Problem lastProblem;
  private String lastFailure = "timeout";

  Exchange(
      NodePool pool, Request request, FailoverTimeout failoverTimeout, Duration requestTimeout) {
    this.pool = pool;
    this.request = request;
    this.failoverTimeout = failoverTimeout;
    this.deadlineNanos = System.nanoTime() + requestTimeout.plus(request.serviceTime()).toNanos();
    this.firstIndex = pool.getCurrentIndex();
  }

  <T> T fetchReply(Class<T> replyType) {
    try {
      pool.getRequestPermits().acquire();
      try {
        return Json.decodeReply(runAttempts(pool.getSessionTokens().takeSnapshot()), replyType);
      } finally {
        pool.getRequestPermits().release();
        long remainingNanos = deadlineNanos - System.nanoTime();
        openAttempts.forEach(
            (nodeIndex, attempt) ->
                pool.getLateAttempts(nodeIndex).addAttempt(attempt, remainingNanos));
      }
    } catch (InterruptedException e) {
      // The caller has given up, so no attempt may run on as a late one.
      openAttempts.values().forEach(attempt -> attempt.cancel(true));
      throw UnavailableException.fromInterrupt();
    }
  }

  /** Returns whether a node other than the answering one may have accepted the request. */
  boolean hasUnansweredAttempt() {
    return unansweredAttempt || !openAttempts.isEmpty();
  }

  private byte[] runAttempts(SessionTokens.Snapshot sent) throws InterruptedException {
    while (exhaustedNodes.size() < pool.getNodeCount()) {
      long nowNanos = System.nanoTime();
      if (deadlineNanos - nowNanos <= 0 || (unansweredAttempt && !request.idempotent())) {
        break;
      }
      if (nextAttemptNanos - nowNanos <= 0) {
        nextAttemptNanos =
            nowNanos + failoverTimeout.getTimeoutNanos(nowNanos) + request.serviceTime().toNanos();
        if (request.idempotent() || openAttempts.isEmpty()) {
          startAttempt(sent);
        }
      }
      long waitNanos = Math.min(nextAttemptNanos - nowNanos, deadlineNanos - nowNanos);
      Completion completion = completions.poll(waitNanos, TimeUnit.NANOSECONDS);
      if (completion != null) {
        openAttempts.remove(completion.nodeIndex());
        HttpResponse<byte[]> response = completion.response();
        if (response == null) {
          recordFailure(completion.nodeIndex(), Objects.requireNonNull(completion.failure()));
        } else if (response.statusCode() >= 500 || response.statusCode() == 429) {
          recordNodeRefusal(completion.nodeIndex(), response);
        } else {
          recordLatency(completion);
          return acceptResponse(completion.nodeIndex(), response, sent);
        }
      }
    }
    if (lastProblem != null && (!hasUnansweredAttempt() || request.method().equals("GET"))) {
      throw new RefusedException(lastProblem);
    }
    throw new UnavailableException("no node answered; last failure: " + lastFailure);
  }

  private void startAttempt(SessionTokens.Snapshot sent) {
    for (int skipped = 0; skipped < pool.getNodeCount(); skipped++) {
      int nodeIndex = (firstIndex + attemptCount++) % pool.getNodeCount();
      if (!openAttempts.containsKey(nodeIndex) && !exhaustedNodes.contains(nodeIndex)) {
        HttpRequest attempt = pool.buildRequest(nodeIndex, request, sent).build();
        openAttempts.put(
            nodeIndex,
            ATTEMPT_THREADS.submit(() -> completions.add(sendAttempt(nodeIndex, attempt))));
        return;
      }
    }
  }

  private Completion sendAttempt(int nodeIndex, HttpRequest attempt) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      HttpResponse<byte[]> response =
          pool.getHttpClient().send(attempt, BodyHandlers.ofByteArray());
      return new Completion(nodeIndex, System.nanoTime() - startNanos, response, null);
    } catch (IOException | RuntimeException e) {
      return new Completion(nodeIndex, System.nanoTime() - startNanos, null, e);
    }
  }

  /** A read may wait for the commit group, so only a write shows how slow the site is. */
  private void recordLatency(Completion completion) {
    if (request.method().equals("POST") && request.idempotent()) {
      failoverTimeout.recordLatency(
          completion.latencyNanos() - request.serviceTime().toNanos(), System.nanoTime());
    }
  }

  private byte[] acceptResponse(
      int nodeIndex, HttpResponse<byte[]> response, SessionTokens.Snapshot sent) {
    pool.switchNode(firstIndex, nodeIndex);
    // An absent record is a read too.
    if (response.statusCode() < 300 || response.statusCode() == 404) {
      response
          .headers()
          .firstValue(Protocol.SESSION_TOKEN_HEADER)
          .ifPresent(token -> pool.getSessionTokens().replaceTokens(sent, token));
    }
    if (response.statusCode() >= 300) {
      Problem problem = parseProblem(response);
      throw problem == null
          ? new UnavailableException(response.uri() + " answered HTTP " + response.statusCode())
          : new RefusedException(problem);
    }
    return response.body();
  }

  private void recordFailure(int nodeIndex, Throwable cause) {
    if (cause instanceof SSLHandshakeException) {
      exhaustedNodes.add(nodeIndex);
    } else if (!(cause instanceof ConnectException)) {
      unansweredAttempt = true;
    }
    String description = cause instanceof ConnectException ? "cannot connect" : cause.toString();
    lastFailure = pool.getNodeUrl(nodeIndex) + ": " + description;
    scheduleRetry(0);
  }

  private void recordNodeRefusal(int nodeIndex, HttpResponse<byte[]> response) {
    Problem problem = parseProblem(response);
    if (problem == null || problem.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
      unansweredAttempt = true;
    } else {
      lastProblem = problem;
      if (problem.hasCode(ErrorCode.COMMIT_UNREACHABLE)
          || problem.hasCode(ErrorCode.DISK_FULL)
          || problem.hasCode(ErrorCode.INTERNAL)) {
        exhaustedNodes.add(nodeIndex);
      }
    }
    lastFailure =
        pool.getNodeUrl(nodeIndex)
            + ": "
            + (problem == null
                ? "HTTP " + response.statusCode()
                : RefusedException.describeProblem(problem));
    String retryAfter = response.headers().firstValue("Retry-After").orElse("");
    scheduleRetry(
        retryAfter.matches("\\d{1,4}") ? TimeUnit.SECONDS.toNanos(Long.parseLong(retryAfter)) : 0);
  }

  /** Waits only after every node has had its turn. */
  private void scheduleRetry(long retryAfterNanos) {
    nextAttemptNanos = System.nanoTime();
    if (attemptCount >= pool.getNodeCount()) {
      nextAttemptNanos += Math.max(backoffNanos, retryAfterNanos);
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
  }

  private static @Nullable Problem parseProblem(HttpResponse<byte[]> response) {
    String contentType = response.headers().firstValue("Content-Type").orElse("");
    return contentType.startsWith("application/problem+json")
        ? Json.decodeReply(response.body(), Problem.class)
        : null;
  }
}
