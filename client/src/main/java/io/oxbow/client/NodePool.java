package io.oxbow.client;

import io.oxbow.api.Protocol;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * A site's nodes, and which of them the client uses. After a failover it returns to the first ready
 * node of the list, so that a site's scanners meet on one node again. Thread-safe.
 */
final class NodePool {
  /** Bounds the unmerged session tokens, of which a request may carry 64. */
  private static final int MAX_CONCURRENT_REQUESTS = 32;

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

  private final List<URI> nodeUrls;
  private final Supplier<String> bearerToken;
  private final Duration probeTimeout;
  private final FailoverTimeout failoverTimeout;
  private final List<LateAttempts> lateAttempts;
  private final Duration requestTimeout;
  private final HttpClient httpClient;
  private final SessionTokens sessionTokens = new SessionTokens();
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private int currentIndex;
  private long lastProbeNanos;

  NodePool(ClientOptions options) {
    nodeUrls = options.getNodeUrls();
    bearerToken = options.getBearerToken();
    probeTimeout = options.getFailoverTimeout();
    failoverTimeout = new FailoverTimeout(options.getFailoverTimeout());
    lateAttempts = nodeUrls.stream().map(url -> new LateAttempts()).toList();
    requestTimeout = options.getRequestTimeout();
    httpClient = options.getOrCreateHttpClient();
  }

  <T> T fetchReply(Request request, Class<T> replyType) {
    return createExchange(request).fetchReply(replyType);
  }

  Exchange createExchange(Request request) {
    probePreferredNodes();
    return new Exchange(this, request, failoverTimeout, requestTimeout);
  }

  HttpRequest.Builder buildRequest(int nodeIndex, Request request, SessionTokens.Snapshot sent) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(
                URI.create(getNodeUrl(nodeIndex).resolve("/") + request.target().substring(1)))
            .version(HttpClient.Version.HTTP_1_1)
            .method(request.method(), BodyPublishers.ofByteArray(request.body()))
            .header("Authorization", "Bearer " + getBearerToken());
    if (request.body().length > 0) {
      builder.header("Content-Type", "application/json");
    }
    if (!sent.tokens().isEmpty()) {
      builder.header(Protocol.SESSION_TOKEN_HEADER, String.join(",", sent.tokens()));
    }
    return builder;
  }

  int getNodeCount() {
    return nodeUrls.size();
  }

  URI getNodeUrl(int nodeIndex) {
    return nodeUrls.get(nodeIndex);
  }

  synchronized int getCurrentIndex() {
    return currentIndex;
  }

  synchronized void switchNode(int failedIndex, int answeringIndex) {
    if (currentIndex == failedIndex && failedIndex != answeringIndex) {
      currentIndex = answeringIndex;
      lastProbeNanos = System.nanoTime();
    }
  }

  LateAttempts getLateAttempts(int nodeIndex) {
    return lateAttempts.get(nodeIndex);
  }

  HttpClient getHttpClient() {
    return httpClient;
  }

  SessionTokens getSessionTokens() {
    return sessionTokens;
  }

  Semaphore getRequestPermits() {
    return requestPermits;
  }

  private String getBearerToken() {
    String token = bearerToken.get().strip();
    // The HTTP client's own error would print the token.
    if (!token.chars().allMatch(character -> character > ' ' && character < 0x7f)) {
      throw new IllegalArgumentException("the bearer token must be one line of printable ASCII");
    }
    return token;
  }

  private synchronized void probePreferredNodes() {
    if (currentIndex == 0 || System.nanoTime() - lastProbeNanos < PROBE_INTERVAL.toNanos()) {
      return;
    }
    lastProbeNanos = System.nanoTime();
    for (int index = 0; index < currentIndex; index++) {
      int probedIndex = index;
      HttpRequest probe =
          HttpRequest.newBuilder(getNodeUrl(index).resolve("/health/ready"))
              .version(HttpClient.Version.HTTP_1_1)
              .timeout(probeTimeout)
              .build();
      var unused =
          httpClient
              .sendAsync(probe, BodyHandlers.discarding())
              .thenAccept(response -> handleProbeResponse(probedIndex, response.statusCode()));
    }
  }

  private synchronized void handleProbeResponse(int nodeIndex, int status) {
    if (status == 200) {
      currentIndex = Math.min(currentIndex, nodeIndex);
    }
  }
}
