package io.oxbow.server.security;

import com.nimbusds.jwt.JWTClaimsSet;
import io.oxbow.engine.write.Role;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * The claims of an access token.
 *
 * @param id what a revocation names
 * @param principal the owner of the sessions that are written with the token
 * @param sites the sites whose nodes accept the token, or {@link #ALL_SITES}
 */
public record Credential(
    String id, String principal, Role role, List<String> sites, Instant expiresAt) {
  public static final List<String> ALL_SITES = List.of("*");

  static final String ROLE_CLAIM = "role";

  JWTClaimsSet.Builder toClaims() {
    return new JWTClaimsSet.Builder()
        .jwtID(id)
        .subject(principal)
        .claim(ROLE_CLAIM, role.name().toLowerCase(Locale.ROOT))
        .audience(sites)
        .claim("exp", expiresAt.getEpochSecond());
  }
}
