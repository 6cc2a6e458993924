package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.oxbow.api.Protocol;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.SessionToken;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The session token of one request, as it passes to the service and on to the response. */
final class ExchangeToken {
  static final AsciiString HEADER = AsciiString.cached(Protocol.SESSION_TOKEN_HEADER);

  private static final int MAX_SESSION_TOKENS = 64;

  /**
   * A longer token has its old marks replaced by stamps. Proxies commonly limit a header to 8 KiB,
   * and Node.js limits a response's headers to 16 KiB.
   */
  private static final int MAX_FULL_TOKEN_LENGTH = 6 << 10;

  private final ForkGuard forkGuard = new ForkGuard();

  /** Null if the request's token is unreadable. A response then has none to overwrite it with. */
  private @Nullable SessionToken token;

  /** The request's token if it is too long, until the parameters say whether to shorten it. */
  private @Nullable SessionToken oversizedToken;

  /** Moved out of {@link #token} once the caller is known, and returned as they came. */
  private ForeignMarks foreignMarks = ForeignMarks.NONE;

  private boolean isViewRead;

  private boolean hasServedRead;

  ForkGuard getForkGuard() {
    return forkGuard;
  }

  boolean isReadable() {
    return token != null;
  }

  SessionToken toServiceToken() {
    return forkGuard.toServiceToken(Objects.requireNonNull(token));
  }

  /** Follows {@link #readHeaders}, once the query and any caller are known. */
  void applyParameters(QueryParameters query, @Nullable Caller caller) {
    if (oversizedToken != null) {
      token = shortenToken(oversizedToken, query);
    }
    if (token != null && query.getFlag(QueryParameters.DROP_READ_GUARANTEES)) {
      token = token.dropReadGuarantees();
      forkGuard.dropReadGuarantees();
    }
    if (token != null && caller != null) {
      foreignMarks = ForeignMarks.find(token, caller.principal());
      token = foreignMarks.removeFrom(token);
    }
  }

  /** Takes the token of the service's answer. */
  void recordAnswer(SessionToken newToken) {
    token = newToken;
    hasServedRead = isViewRead;
  }

  /** Returns the text of the token that covers the request's and every answer so far. */
  String encodeToken() {
    return forkGuard
        .toClientToken(foreignMarks.addTo(Objects.requireNonNull(token), hasServedRead))
        .encode();
  }

  /** Marks the request as one whose answer shows the records of a view that covers its token. */
  void markViewRead() {
    isViewRead = true;
  }

  /** Merges the session tokens of {@code head}. */
  void readHeaders(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      return;
    }
    SessionToken merged = SessionToken.EMPTY;
    int tokenCount = 0;
    int textLength = 0;
    for (String header : head.headers().getAll(HEADER)) {
      textLength += header.length();
      for (String text : header.split(",", -1)) {
        if (text.isBlank()) {
          continue;
        }
        if (++tokenCount > MAX_SESSION_TOKENS) {
          throw ProblemException.createInvalid(
              Protocol.SESSION_TOKEN_HEADER, "more than " + MAX_SESSION_TOKENS + " session tokens");
        }
        SessionToken decoded = decodeSessionToken(text.strip());
        forkGuard.addToken(decoded);
        merged = tokenCount == 1 ? decoded : merged.merge(decoded);
      }
    }
    if (textLength > MAX_FULL_TOKEN_LENGTH && merged.encode().length() > MAX_FULL_TOKEN_LENGTH) {
      merged = merged.replaceOldMarksByStamps();
    }
    if (textLength > SessionToken.MAX_REQUEST_TEXT_LENGTH && isTooLong(merged)) {
      oversizedToken = merged;
    } else {
      token = merged;
    }
  }

  /** Without its read guarantees a token has only committed marks, of which a merge keeps few. */
  private static SessionToken shortenToken(SessionToken oversized, QueryParameters query) {
    SessionToken shortened = SessionToken.EMPTY.merge(oversized.dropReadGuarantees());
    if (!query.getFlag(QueryParameters.DROP_READ_GUARANTEES) || isTooLong(shortened)) {
      throw ProblemException.createInvalid(
          Protocol.SESSION_TOKEN_HEADER,
          "the merged session token exceeds %d characters; send %s=true to continue"
              .formatted(
                  SessionToken.MAX_REQUEST_TEXT_LENGTH, QueryParameters.DROP_READ_GUARANTEES));
    }
    return shortened;
  }

  private static boolean isTooLong(SessionToken merged) {
    return merged.encode().length() > SessionToken.MAX_REQUEST_TEXT_LENGTH;
  }

  private static SessionToken decodeSessionToken(String text) {
    try {
      return SessionToken.decode(text);
    } catch (MalformedDataException e) {
      throw ProblemException.createInvalid(
          Protocol.SESSION_TOKEN_HEADER, "invalid session token: " + e.getMessage());
    }
  }
}
