package io.oxbow.client.core;

import org.jspecify.annotations.Nullable;

/** A bearer token and its principal, which is null if the token is unreadable. */
public record BearerCredential(@Nullable String principal, String bearerToken) {
  static final String UNREADABLE_MESSAGE =
      "the bearer token is not a JSON Web Token with a sub claim";

  @Override
  public String toString() {
    return "a token of " + principal;
  }
}
