package io.oxbow.bench.http;

import io.netty.channel.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request's attempts at several nodes, as the client libraries make them: a silent node's
 * attempt stays open while the next node is asked too, and the first answer counts. Owned by the
 * endpoints' loop.
 */
public final class HedgedRequest {
  private static final long ATTEMPT_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_NANOS = 50_000_000;

  /** How an attempt ended. {@code latencyNanos} counts from that attempt's own start. */
  public record Attempt(int nodeIndex, HttpReply reply, long latencyNanos) {
    /** Returns false if the node failed or refused for a reason of its own. */
    public boolean isAnswered() {
      return reply.hasResponse() && reply.status() < 500 && reply.status() != 429;
    }
  }

  /** What is sent to each node. A null {@code body} makes it a GET. */
  public record Content(String path, byte @Nullable [] body, List<String> sessionTokens) {}

  private final EventLoop loop;
  private final List<HttpEndpoint> endpoints;
  private final Content content;
  private final long failoverNanos;
  private final Consumer<Attempt> onRetriedFailure;
  private final Consumer<Attempt> onEnd;
  private final BitSet openNodes = new BitSet();
  private @Nullable Future<?> timer;
  private int attemptCount;
  private int nextIndex;
  private boolean hasEnded;

  /**
   * Prepares a request.
   *
   * @param onRetriedFailure gets each failure that arrives while another attempt is open
   * @param onEnd gets the first answer, or else the failure of the last open attempt
   */
  public HedgedRequest(
      EventLoop loop,
      List<HttpEndpoint> endpoints,
      Content content,
      long failoverNanos,
      Consumer<Attempt> onRetriedFailure,
      Consumer<Attempt> onEnd) {
    this.loop = loop;
    this.endpoints = endpoints;
    this.content = content;
    this.failoverNanos = failoverNanos;
    this.onRetriedFailure = onRetriedFailure;
    this.onEnd = onEnd;
  }

  public void sendRequest(int firstIndex) {
    nextIndex = firstIndex;
    startAttempt();
  }

  private void startAttempt() {
    if (openNodes.cardinality() == endpoints.size()) {
      return;
    }
    while (openNodes.get(nextIndex)) {
      nextIndex = (nextIndex + 1) % endpoints.size();
    }
    int nodeIndex = nextIndex;
    nextIndex = (nextIndex + 1) % endpoints.size();
    openNodes.set(nodeIndex);
    attemptCount++;
    scheduleAttempt(failoverNanos);
    long startNanos = System.nanoTime();
    endpoints
        .get(nodeIndex)
        .sendRequest(
            content.path(),
            content.body(),
            content.sessionTokens(),
            ATTEMPT_TIMEOUT_MILLIS,
            reply -> finishAttempt(new Attempt(nodeIndex, reply, System.nanoTime() - startNanos)));
  }

  private void finishAttempt(Attempt attempt) {
    openNodes.clear(attempt.nodeIndex());
    if (hasEnded) {
      return;
    }
    cancelTimer();
    if (attempt.isAnswered() || openNodes.isEmpty()) {
      hasEnded = true;
      onEnd.accept(attempt);
    } else {
      scheduleAttempt(attemptCount < endpoints.size() ? 0 : RETRY_DELAY_NANOS);
      onRetriedFailure.accept(attempt);
    }
  }

  private void scheduleAttempt(long delayNanos) {
    if (!loop.isShuttingDown()) {
      timer = loop.schedule(this::startAttempt, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
