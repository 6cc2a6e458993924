package io.oxbow.client;

import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.MalformedTokenException;
import java.util.Objects;
import java.util.function.Supplier;

/** Reads the principal of the application's current token. Thread-safe. */
final class BearerTokens implements Supplier<BearerCredential> {
  private static final BearerCredential NONE = new BearerCredential(null, "");

  private final Supplier<String> tokens;
  private BearerCredential latest = NONE;

  /** Whether the principal of {@link #latest} has signed out. */
  private boolean isSignedOut;

  BearerTokens(Supplier<String> tokens) {
    this.tokens = tokens;
  }

  @Override
  public synchronized BearerCredential get() {
    String token;
    try {
      token = Objects.requireNonNullElse(tokens.get(), "").trim();
    } catch (RuntimeException e) {
      latest = isSignedOut ? NONE : latest;
      throw e;
    }
    if (!token.equals(latest.bearerToken())) {
      isSignedOut = false;
      // The HTTP client's own error could print the token.
      if (!token.chars().allMatch(character -> character > ' ' && character < 0x7f)) {
        latest = NONE;
        throw new MalformedTokenException();
      }
      latest =
          new BearerCredential(BearerCredential.readClaims(token).path("sub").textValue(), token);
    }
    return latest;
  }

  /** Returns the last token while the supplier fails, unless its principal has signed out. */
  synchronized BearerCredential getCurrentOrLast() {
    try {
      return get();
    } catch (RuntimeException e) {
      return latest;
    }
  }

  synchronized void markSignedOut() {
    isSignedOut = true;
  }
}
