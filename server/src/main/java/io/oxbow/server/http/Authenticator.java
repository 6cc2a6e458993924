package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.Caller;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.TokenVerifier;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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
  private int pendingVerificationCount;

  /** A verified token. It holds only while {@code verifier} is the node's current key set. */
  record Identity(
      Credential credential, Caller caller, RateLimiter rateLimiter, TokenVerifier verifier) {}

  Authenticator(ApiContext api) {
    this.api = api;
    worker = api.threads().createWorkerPool("token-verifier", 1);
  }

  /** Passes the request's identity to {@code nextStep}, now or later, or refuses the request. */
  void authenticate(Exchange exchange, Consumer<Identity> nextStep) {
    String header = exchange.getHeader(HttpHeaderNames.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw createUnauthorized("the request has no 'Authorization: Bearer TOKEN' header");
    }
    TokenVerifier verifier = api.tokenVerifier().get();
    Identity cached = identitiesByHeader.get(header);
    if (cached != null && cached.verifier().equals(verifier)) {
      checkValidity(cached);
      nextStep.accept(cached);
      return;
    }
    if (pendingVerificationCount >= MAX_PENDING_VERIFICATIONS) {
      throw new RefusedException(ErrorCode.OVERLOADED, null, "too many new tokens await a check");
    }
    pendingVerificationCount++;
    worker.execute(
        () -> {
          Credential credential = verifier.verifyToken(header.substring(SCHEME.length()).strip());
          Runnable step = () -> nextStep.accept(cacheIdentity(header, credential, verifier));
          api.threads()
              .getMainLoop()
              .execute(
                  () -> {
                    pendingVerificationCount--;
                    exchange.runStep(step);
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
    checkValidity(identity);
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
