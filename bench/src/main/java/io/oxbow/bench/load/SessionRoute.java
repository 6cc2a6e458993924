package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.measure.LoadCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A session's current node, and the tokens that it sends there. Owned by the site's loop. */
final class SessionRoute {
  /** The silence after which a scanner tries the next node. It doubles with each full rotation. */
  private static final long FAILOVER_TIMEOUT_MILLIS = 200;

  private static final int MAX_TIMEOUT_DOUBLINGS = 5;
  private static final long RETRY_DELAY_MICROS = 50_000;

  private final SiteContext site;
  private final Runnable onNodeChange;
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

  long getTimeoutMillis(int failureCount) {
    return FAILOVER_TIMEOUT_MILLIS
        << Math.min(failureCount / SiteClient.NODES_PER_SITE, MAX_TIMEOUT_DOUBLINGS);
  }

  /** Retries at once while a node of the site is untried, and after a delay otherwise. */
  void scheduleRetry(int failureCount, Runnable retry) {
    site.worker()
        .scheduleTask(failureCount < SiteClient.NODES_PER_SITE ? 0 : RETRY_DELAY_MICROS, retry);
  }

  /** Moves on to the next node, unless a concurrent request already did. */
  void reportFailure(int failedNodeIndex) {
    if (nodeIndex == failedNodeIndex) {
      site.worker().incrementCount(LoadCounter.FAILOVERS);
      selectNode((nodeIndex + 1) % site.nodes().size());
    }
  }

  void selectNode(int newNodeIndex) {
    if (nodeIndex != newNodeIndex) {
      nodeIndex = newNodeIndex;
      onNodeChange.run();
    }
  }
}
