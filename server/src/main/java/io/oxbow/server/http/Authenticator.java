package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.Caller;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.TokenVerifier;
import io.oxbow.service.Refusal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns bearer tokens into callers. A signature check takes far longer than a write, so it runs on
 * a worker, once for each token. Expiry and revocation are checked on every use.
 */
final class Authenticator {
  private static final int MAX_CACHED_TOKENS = 16_384;
  private static final int MAX_PENDING_VERIFICATIONS = 2048;
  private static final String SCHEME = "Bearer ";
  private static final String FIELD = "Authorization";

  private final ApiContext api;
  private final Executor worker;
  private final Map<String, Identity> identitiesByHeader = createLruCache();
  private final Map<String, RateLimiter> rateLimitersByPrincipal = createLruCache();

  /** By remote address, since the principal is not known yet. */
  private final FairBudget pendingVerifications = new FairBudget(MAX_PENDING_VERIFICATIONS);

  /** A verified token. It holds only while {@code verifier} is the node's current key set. */
  record Identity(
      Credential credential, Caller caller, RateLimiter rateLimiter, TokenVerifier verifier) {}

  Authenticator(ApiContext api) {
    this.api = api;
    worker = api.threads().createWorkerPool("token-verifier", 1);
  }

  /** Calls exactly one of the two callbacks, now or later. */
  void authenticate(
      HttpRequest head,
      String remoteHost,
      Consumer<Identity> onIdentity,
      Consumer<Refusal> onRefusal) {
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      String message = "the request has no 'Authorization: Bearer TOKEN' header";
      onRefusal.accept(createUnauthorized(message).getRefusal());
      return;
    }
    TokenVerifier verifier = api.tokenVerifier().get();
    Identity cached = identitiesByHeader.get(header);
    if (cached != null && cached.verifier().equals(verifier)) {
      reportIdentity(() -> cached, onIdentity, onRefusal);
      return;
    }
    FairBudget.Lease lease = pendingVerifications.createLease(remoteHost, null);
    if (!lease.tryGrow(1)) {
      onRefusal.accept(new Refusal(ErrorCode.OVERLOADED, "too many new tokens await a check"));
      return;
    }
    worker.execute(
        () -> {
          Credential credential = verifier.verifyToken(header.substring(SCHEME.length()).strip());
          api.threads()
              .getMainLoop()
              .execute(
                  () -> {
                    lease.release();
                    reportIdentity(
                        () -> cacheIdentity(header, credential, verifier), onIdentity, onRefusal);
                  });
        });
  }

  /** Throws {@link RefusedException} unless the token is valid at this node now. */
  void checkValidity(Identity identity) {
    Credential credential = identity.credential();
    if (System.currentTimeMillis() >= credential.expiresAt().toEpochMilli()) {
      throw createUnauthorized("the token expired at " + credential.expiresAt());
    }
    if (!credential.isValidAt(api.self().site())) {
      throw createUnauthorized("the token is not valid at site " + api.self().site());
    }
    if (api.service().getCatalog().isRevoked(identity.caller())) {
      throw createUnauthorized("the token " + credential.id() + " or its principal is revoked");
    }
  }

  private void reportIdentity(
      Supplier<Identity> source, Consumer<Identity> onIdentity, Consumer<Refusal> onRefusal) {
    Identity identity;
    try {
      identity = source.get();
      checkValidity(identity);
    } catch (RefusedException e) {
      onRefusal.accept(e.getRefusal());
      return;
    }
    onIdentity.accept(identity);
  }

  private Identity cacheIdentity(
      String header, @Nullable Credential credential, TokenVerifier verifier) {
    if (credential == null) {
      throw createUnauthorized("the token is malformed, or this fleet did not sign it");
    }
    String site =
        credential.sites().equals(Credential.ALL_SITES) ? Caller.ANY_SITE : api.self().site();
    Identity identity =
        new Identity(
            credential,
            new Caller(credential.principal(), credential.id(), credential.role(), site),
            rateLimitersByPrincipal.computeIfAbsent(
                credential.principal(),
                _ -> new RateLimiter(api.settings().principalRequestsPerSecond())),
            verifier);
    identitiesByHeader.put(header, identity);
    return identity;
  }

  private static RefusedException createUnauthorized(String message) {
    return new RefusedException(ErrorCode.UNAUTHORIZED, FIELD, message);
  }

  private static <V> Map<String, V> createLruCache() {
    return new LinkedHashMap<>(16, 0.75f, true) {
      @Override
      protected boolean removeEldestEntry(Map.Entry<String, V> eldest) {
        return size() > MAX_CACHED_TOKENS;
      }
    };
  }
}
