package io.oxbow.client.core;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.oxbow.api.ApiJson;
import java.io.IOException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A bearer token and its principal, which is null if the token is unreadable. */
public record BearerCredential(@Nullable String principal, String bearerToken) {
  static final String UNREADABLE_MESSAGE =
      "the bearer token is not a JSON Web Token with a sub claim";

  /**
   * Returns the unverified claims of {@code bearerToken}, or a missing node if it is unreadable.
   */
  public static JsonNode readClaims(String bearerToken) {
    String[] parts = bearerToken.split("\\.", -1);
    try {
      return parts.length == 3
          ? ApiJson.MAPPER.readTree(Base64.getUrlDecoder().decode(parts[1]))
          : MissingNode.getInstance();
    } catch (IOException | IllegalArgumentException e) {
      return MissingNode.getInstance();
    }
  }

  /** Returns the id that a revocation names, of a bearer token or a signing key's certificate. */
  static @Nullable String findCredentialId(String token) {
    return readClaims(token).path("jti").textValue();
  }

  @Override
  public String toString() {
    return "a token of " + principal;
  }
}
