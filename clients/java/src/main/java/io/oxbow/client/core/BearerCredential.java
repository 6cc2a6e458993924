package io.oxbow.client.core;

import org.jspecify.annotations.Nullable;

/** A bearer token and its principal, which is null if the token is unreadable. */
public record BearerCredential(@Nullable String principal, String bearerToken) {
  @Override
  public String toString() {
    return "a token of " + principal;
  }
}
