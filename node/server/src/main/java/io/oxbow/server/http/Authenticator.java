package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.Caller;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.TokenVerifier;
import io.oxbow.server.security.VerifiedToken;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns bearer tokens into callers. A signature check takes far longer than a write, so it runs on
 * a worker, once for each token. The validity period, revocations and blocks are checked on every
 * use.
 */
final class Authenticator implements CallerVerifier {
  private static final int MAX_CACHED_TOKENS = 16_384;
  private static final int MAX_PENDING_VERIFICATIONS = 2048;
  private static final String SCHEME = "Bearer ";
  private static final String FIELD = "Authorization";

  private final ApiContext api;
  private final Executor worker;
  private final Map<String, Identity> identitiesByHeader = createLruCache();
  private final Map<String, RateLimiter> rateLimitersByPrincipal = createLruCache();

  /** By remote address or forwarding site, since the principal is not known yet. */
  private final FairBudget pendingVerifications = new FairBudget(MAX_PENDING_VERIFICATIONS);

  /** Owned by the worker. */
  private @Nullable Verification lastVerification;

  private record Verification(
      TokenVerifier verifier, String bearerToken, @Nullable VerifiedToken result) {}

  /** A verified token. It holds only while {@code verifier} is the node's current key set. */
  record Identity(
      VerifiedToken token, Caller caller, RateLimiter rateLimiter, TokenVerifier verifier) {}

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
    resolveIdentity(header, remoteHost, this::checkValidity, onIdentity, onRefusal);
  }

  @Override
  public void verifyCaller(Caller claim, Consumer<Caller> onVerified, Consumer<Refusal> onRefusal) {
    String site = claim.sites().getFirst();
    resolveIdentity(
        SCHEME + claim.bearerToken(),
        site,
        identity -> checkValidityAt(identity, site),
        identity -> onVerified.accept(identity.caller()),
        onRefusal);
  }

  /** Throws {@link ProblemException} unless the token is valid at this node now. */
  void checkValidity(Identity identity) {
    checkValidityAt(identity, api.self().site());
    // A verdict stream outlives the key set that verified its token.
    TokenVerifier verifier = api.tokenVerifier().get();
    if (!verifier.equals(identity.verifier())
        && !verifier.listKeyIds().contains(identity.token().keyId())) {
      throw createUnauthorized("the key that signed the token has been removed");
    }
    if (api.service().getDeviceBlocks().isBlocked(identity.caller())) {
      throw createUnauthorized(
          "the token %s or its principal is blocked at site %s"
              .formatted(identity.caller().credentialId(), api.self().site()));
    }
  }

  /** Returns the callers of the cached tokens that name this node's site. */
  List<Caller> listSeenCallers() {
    return identitiesByHeader.values().stream()
        .map(Identity::caller)
        .filter(caller -> caller.isValidAt(api.self().site()))
        .distinct()
        .toList();
  }

  private void checkValidityAt(Identity identity, String site) {
    String validityError = identity.token().findValidityError();
    if (validityError != null) {
      throw createUnauthorized(validityError);
    }
    Caller caller = identity.caller();
    if (!caller.isValidAt(site)) {
      throw createUnauthorized("the token is not valid at site " + site);
    }
    if (api.service().getNewestCatalog().isRevoked(caller)) {
      throw createUnauthorized(
          "the token " + caller.credentialId() + " or its principal is revoked");
    }
  }

  /** {@code check} throws {@link ProblemException} for an identity that must not be reported. */
  private void resolveIdentity(
      String header,
      String budgetOwner,
      Consumer<Identity> check,
      Consumer<Identity> onIdentity,
      Consumer<Refusal> onRefusal) {
    TokenVerifier verifier = api.tokenVerifier().get();
    Identity cached = identitiesByHeader.get(header);
    if (cached != null && cached.verifier().equals(verifier)) {
      reportIdentity(() -> cached, check, onIdentity, onRefusal);
      return;
    }
    if (header.length() > api.settings().maxHeaderBytes()) {
      onRefusal.accept(createUnauthorized("the token exceeds http.max_header_bytes").getRefusal());
      return;
    }
    FairBudget.Lease lease = pendingVerifications.createLease(budgetOwner, null);
    if (!lease.tryGrow(1)) {
      onRefusal.accept(new Refusal(ErrorCode.OVERLOADED, "too many new tokens await a check"));
      return;
    }
    String bearerToken = header.substring(SCHEME.length()).strip();
    worker.execute(
        () -> {
          VerifiedToken token = verifySignature(verifier, bearerToken);
          api.threads()
              .getMainLoop()
              .execute(
                  () -> {
                    lease.release();
                    reportIdentity(
                        () -> cacheIdentity(header, bearerToken, token, verifier),
                        check,
                        onIdentity,
                        onRefusal);
                  });
        });
  }

  /** Runs on the worker. A site sends the look-ups of a whole batch at once, with one token. */
  private @Nullable VerifiedToken verifySignature(TokenVerifier verifier, String bearerToken) {
    Verification last = lastVerification;
    if (last == null
        || !last.verifier().equals(verifier)
        || !last.bearerToken().equals(bearerToken)) {
      last = new Verification(verifier, bearerToken, verifier.verifyToken(bearerToken));
      lastVerification = last;
    }
    return last.result();
  }

  private static void reportIdentity(
      Supplier<Identity> source,
      Consumer<Identity> check,
      Consumer<Identity> onIdentity,
      Consumer<Refusal> onRefusal) {
    Identity identity;
    try {
      identity = source.get();
      check.accept(identity);
    } catch (ProblemException e) {
      onRefusal.accept(e.getRefusal());
      return;
    }
    onIdentity.accept(identity);
  }

  private Identity cacheIdentity(
      String header, String bearerToken, @Nullable VerifiedToken token, TokenVerifier verifier) {
    if (token == null) {
      throw createUnauthorized("the token is malformed, or this fleet did not sign it");
    }
    Credential credential = token.credential();
    Identity identity =
        new Identity(
            token,
            new Caller(
                credential.principal(),
                credential.id(),
                credential.role(),
                credential.sites(),
                bearerToken),
            rateLimitersByPrincipal.computeIfAbsent(
                credential.principal(),
                _ -> new RateLimiter(api.settings().principalRequestsPerSecond())),
            verifier);
    identitiesByHeader.put(header, identity);
    return identity;
  }

  private static ProblemException createUnauthorized(String message) {
    return new ProblemException(ErrorCode.UNAUTHORIZED, FIELD, message);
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
