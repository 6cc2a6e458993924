package io.oxbow.bench.load;

import io.oxbow.bench.http.HedgedRequest;
import io.oxbow.bench.http.HedgedRequest.Attempt;
import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.client.core.FailoverTimeout;
import io.oxbow.client.core.NodePool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A session's current node, and the tokens that it sends there. Owned by the site's loop. */
final class SessionRoute {
  private static final long RETRY_DELAY_MICROS = 50_000;

  private final SiteContext site;
  private final Runnable onNodeChange;
  private final FailoverTimeout failoverTimeout =
      new FailoverTimeout(NodePool.DEFAULT_FAILOVER_TIMEOUT);
  private List<String> tokens = List.of();
  private int nodeIndex;
  private long coveredCsn;

  SessionRoute(SiteContext site, Runnable onNodeChange) {
    this.site = site;
    this.onNodeChange = onNodeChange;
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  HttpEndpoint getEndpoint() {
    return site.endpoints().get(nodeIndex);
  }

  List<String> getTokens() {
    return tokens;
  }

  /** Returns the highest CSN that the tokens are known to cover. */
  long getCoveredCsn() {
    return coveredCsn;
  }

  void raiseCoveredCsn(long csn) {
    coveredCsn = Math.max(coveredCsn, csn);
  }

  /** Adds {@code token}, which covers {@code supersededTokens}, unless it is empty. */
  void replaceTokens(List<String> supersededTokens, String token) {
    if (!token.isEmpty()) {
      List<String> remaining = new ArrayList<>(tokens);
      remaining.removeIf(held -> held.equals(token) || supersededTokens.contains(held));
      remaining.add(token);
      tokens = remaining;
    }
  }

  /** Sends a request with the session's tokens to its node, and keeps the returned token. */
  void sendRequest(
      String path, byte @Nullable [] body, long timeoutMillis, Consumer<HttpReply> onReply) {
    List<String> sentTokens = tokens;
    getEndpoint()
        .sendRequest(
            path,
            body,
            sentTokens,
            timeoutMillis,
            reply -> {
              replaceTokens(sentTokens, reply.sessionToken());
              onReply.accept(reply);
            });
  }

  /**
   * Like {@link #sendRequest}, but asks the next nodes too while the session's node is silent, and
   * moves to the one that answers first. See {@link HedgedRequest} for the callbacks.
   */
  void sendHedgedRequest(
      String path,
      byte @Nullable [] body,
      Consumer<Attempt> onRetriedFailure,
      Consumer<Attempt> onEnd) {
    List<String> sentTokens = tokens;
    int firstIndex = nodeIndex;
    new HedgedRequest(
            site.worker().loop(),
            site.endpoints(),
            new HedgedRequest.Content(path, body, sentTokens),
            failoverTimeout.getTimeoutNanos(System.nanoTime()),
            onRetriedFailure,
            attempt -> {
              replaceTokens(sentTokens, attempt.reply().sessionToken());
              if (attempt.isAnswered()) {
                if (body != null) {
                  failoverTimeout.recordLatency(attempt.latencyNanos(), System.nanoTime());
                }
                switchNode(firstIndex, attempt.nodeIndex());
              }
              onEnd.accept(attempt);
            })
        .sendRequest(firstIndex);
  }

  /** Retries at once while a node of the site is untried, and after a delay otherwise. */
  void scheduleRetry(int failureCount, Runnable retry) {
    site.worker()
        .scheduleTask(failureCount < SiteClient.NODES_PER_SITE ? 0 : RETRY_DELAY_MICROS, retry);
  }

  /** Moves on to the next node, unless a concurrent request already did. */
  void reportFailure(int failedNodeIndex) {
    switchNode(failedNodeIndex, (failedNodeIndex + 1) % site.nodes().size());
  }

  private void switchNode(int failedNodeIndex, int newNodeIndex) {
    if (nodeIndex == failedNodeIndex && failedNodeIndex != newNodeIndex) {
      site.worker().incrementCount(LoadCounter.FAILOVERS);
      selectNode(newNodeIndex);
    }
  }

  void selectNode(int newNodeIndex) {
    if (nodeIndex != newNodeIndex) {
      nodeIndex = newNodeIndex;
      onNodeChange.run();
    }
  }
}
