package io.oxbow.client.core;

import io.oxbow.api.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A site's nodes, which of them the client uses, and its session tokens. After a failover it
 * returns to the first ready node of the list, so that a site's scanners meet on one node again.
 */
public final class NodePool {
  public static final Duration DEFAULT_FAILOVER_TIMEOUT = Duration.ofMillis(200);
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the connections, and the session tokens that concurrent responses leave unmerged. */
  private static final int MAX_CONCURRENT_REQUESTS = 32;

  private static final int MAX_LATE_ATTEMPTS_PER_NODE = 2;
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A node that refuses the token still passes the readiness probe. */
  private static final long UNAUTHORIZED_PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

  final List<String> nodeNames;
  final Transport transport;
  final Scheduler scheduler;
  final FailoverTimeout failoverTimeout;
  final long requestTimeoutNanos;

  /** The open outboxes, which store each principal's tokens. */
  final List<SessionCore> sessions = new ArrayList<>();

  /** The optional fields of a write that a node has refused since any node's scope last changed. */
  final Set<String> unsupportedFields = new HashSet<>();

  private final Supplier<BearerCredential> credentials;
  private final Map<String, VerifiedTokens> verifiedTokensByPrincipal = new ConcurrentHashMap<>();
  private final Map<@Nullable String, SessionTokens> tokensByPrincipal = new HashMap<>();
  private final Queue<RequestAttempts<?>> waitingExchanges = new ArrayDeque<>();
  private final int[] lateAttemptCounts;

  /** The validation scope that each node last named, or null for a node that names none. */
  private final Map<Integer, @Nullable String> scopes = new HashMap<>();

  private int runningCount;
  private int currentIndex;
  private long nextProbeNanos;

  public NodePool(
      List<String> nodeNames,
      Transport transport,
      Scheduler scheduler,
      Supplier<BearerCredential> credentials,
      Duration failoverTimeout,
      Duration requestTimeout) {
    this.nodeNames = nodeNames;
    this.transport = transport;
    this.scheduler = scheduler;
    this.credentials = credentials;
    this.failoverTimeout = new FailoverTimeout(failoverTimeout);
    this.requestTimeoutNanos = requestTimeout.toNanos();
    this.lateAttemptCounts = new int[nodeNames.size()];
    this.nextProbeNanos = scheduler.getNanos();
  }

  /**
   * Sends {@code request} with failover and the session tokens, and calls back once. The open
   * outboxes have stored the reply's token by then.
   */
  public <T> Cancellable sendRequest(Request<T> request, Consumer<Result<T>> onResult) {
    BearerCredential credential = fetchCredential();
    return sendRequest(
        request,
        credential,
        currentIndex,
        result -> {
          storeTokens(credential.principal());
          onResult.accept(result);
        });
  }

  /** Returns the current principal's session tokens. */
  public List<String> getSessionTokens() {
    return getTokens(fetchCredential().principal()).getSnapshot().tokens();
  }

  /** Returns once the refusal with which a local copy has ended the current read guarantees. */
  public @Nullable Problem takeUnreportedFork() {
    String principal = fetchCredential().principal();
    SessionTokens tokens = getTokens(principal);
    Problem problem = tokens.unreportedFork;
    if (problem != null) {
      tokens.unreportedFork = null;
      storeTokens(principal);
    }
    return problem;
  }

  /** Adds the guarantees of a token that another client of the current principal received. */
  public void addSessionToken(String token) {
    getTokens(fetchCredential().principal()).addToken(token);
  }

  /** Returns the current token, without a principal if it is unreadable. */
  public BearerCredential fetchCredential() {
    return credentials.get();
  }

  /** Returns whether a node has verified the signature of {@code credential}. Thread-safe. */
  public boolean isVerified(BearerCredential credential) {
    String principal = credential.principal();
    return principal != null
        && getVerifiedTokens(principal).containsToken(credential.bearerToken());
  }

  public int getCurrentIndex() {
    return currentIndex;
  }

  <T> Cancellable sendRequest(
      Request<T> request,
      BearerCredential credential,
      int firstIndex,
      Consumer<Result<T>> onResult) {
    probePreferredNodes(credential);
    RequestAttempts<T> exchange =
        new RequestAttempts<>(this, request, credential, firstIndex, onResult);
    if (request.isLongPoll()) {
      exchange.start();
    } else if (runningCount < MAX_CONCURRENT_REQUESTS) {
      runningCount++;
      exchange.start();
    } else {
      waitingExchanges.add(exchange);
    }
    return exchange;
  }

  /** Passes an ended exchange's permit to the next one. */
  void releasePermit() {
    RequestAttempts<?> next = waitingExchanges.poll();
    if (next == null) {
      runningCount--;
    } else {
      scheduler.scheduleTask(0, next::start);
    }
  }

  SessionTokens getTokens(@Nullable String principal) {
    return tokensByPrincipal.computeIfAbsent(principal, key -> new SessionTokens());
  }

  VerifiedTokens getVerifiedTokens(String principal) {
    return verifiedTokensByPrincipal.computeIfAbsent(principal, key -> new VerifiedTokens());
  }

  /** Takes a node's response to an authenticated request. */
  void recordVerification(BearerCredential credential, Response<?> response) {
    String principal = credential.principal();
    if (principal != null
        && VerifiedTokens.provesSignature(response)
        && getVerifiedTokens(principal).addToken(credential.bearerToken())) {
      storeTokens(principal);
    }
  }

  /** Syncs each open outbox that lacks the current tokens of {@code principal}. */
  void storeTokens(@Nullable String principal) {
    if (principal != null) {
      sessions.forEach(session -> session.storeTokens(principal));
    }
  }

  /** Returns the principals that have used this pool. */
  List<String> listPrincipals() {
    return List.copyOf(verifiedTokensByPrincipal.keySet());
  }

  boolean hasAskedForScope(int nodeIndex) {
    return scopes.containsKey(nodeIndex);
  }

  @Nullable String findScope(int nodeIndex) {
    return scopes.get(nodeIndex);
  }

  /** Returns the part of the node's last validation scope that names its site. */
  @Nullable String findSite(int nodeIndex) {
    String scope = scopes.get(nodeIndex);
    return scope == null ? null : scope.substring(0, scope.indexOf(':') + 1);
  }

  void setScope(int nodeIndex, @Nullable String scope) {
    String previous = scopes.put(nodeIndex, scope);
    if (previous != null && !previous.equals(scope)) {
      unsupportedFields.clear();
    }
  }

  void switchNode(int failedIndex, int answeringIndex) {
    if (currentIndex == failedIndex && failedIndex != answeringIndex) {
      currentIndex = answeringIndex;
      postponeProbe(PROBE_INTERVAL_NANOS);
    }
  }

  /** Prefers the node after {@code failedIndex}, unless another request has already moved on. */
  public void switchToNextNode(int failedIndex) {
    switchNode(failedIndex, (failedIndex + 1) % nodeNames.size());
  }

  void recordUnauthorized() {
    postponeProbe(UNAUTHORIZED_PROBE_DELAY_NANOS);
  }

  /** Returns whether one more attempt may stay open at the node after its request has ended. */
  boolean addLateAttempt(int nodeIndex) {
    if (lateAttemptCounts[nodeIndex] == MAX_LATE_ATTEMPTS_PER_NODE) {
      return false;
    }
    lateAttemptCounts[nodeIndex]++;
    return true;
  }

  void removeLateAttempt(int nodeIndex) {
    lateAttemptCounts[nodeIndex]--;
  }

  private void postponeProbe(long delayNanos) {
    long nowNanos = scheduler.getNanos();
    nextProbeNanos = nowNanos + Math.max(nextProbeNanos - nowNanos, delayNanos);
  }

  private void probePreferredNodes(BearerCredential credential) {
    if (currentIndex == 0 || scheduler.getNanos() - nextProbeNanos < 0) {
      return;
    }
    postponeProbe(PROBE_INTERVAL_NANOS);
    for (int index = 0; index < currentIndex; index++) {
      int probedIndex = index;
      Cancellable probe =
          transport.sendRequest(
              index,
              new Request.CheckReady(),
              credential,
              List.of(),
              response -> {
                if (response.value() != null) {
                  currentIndex = Math.min(currentIndex, probedIndex);
                }
              });
      scheduler.scheduleTask(failoverTimeout.getMinimumNanos(), probe::cancel);
    }
  }
}
