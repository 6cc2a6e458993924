package io.oxbow.client;

import io.oxbow.api.ApiJson;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.MalformedTokenException;
import java.io.IOException;
import java.util.Base64;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the principal of the application's current token. Thread-safe. */
final class BearerTokens implements Supplier<BearerCredential> {
  private final Supplier<String> tokens;
  private BearerCredential latest = new BearerCredential(null, "");

  BearerTokens(Supplier<String> tokens) {
    this.tokens = tokens;
  }

  @Override
  public synchronized BearerCredential get() {
    String token = tokens.get().trim();
    if (!token.equals(latest.bearerToken())) {
      // The HTTP client's own error could print the token.
      if (!token.chars().allMatch(character -> character > ' ' && character < 0x7f)) {
        latest = new BearerCredential(null, "");
        throw new MalformedTokenException();
      }
      latest = new BearerCredential(findSubject(token), token);
    }
    return latest;
  }

  /** Returns null for an unreadable token, and the last principal while the supplier fails. */
  synchronized @Nullable String findPrincipal() {
    try {
      return get().principal();
    } catch (RuntimeException e) {
      return latest.principal();
    }
  }

  private static @Nullable String findSubject(String token) {
    String[] parts = token.split("\\.", -1);
    try {
      return parts.length == 3
          ? ApiJson.MAPPER.readTree(Base64.getUrlDecoder().decode(parts[1])).path("sub").textValue()
          : null;
    } catch (IOException | IllegalArgumentException e) {
      return null;
    }
  }
}
