package io.oxbow.server.security;

import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import org.jspecify.annotations.Nullable;

/** A token whose signature has been checked. Its validity period must be checked on each use. */
public record VerifiedToken(Credential credential, JWTClaimsSet claims, String keyId) {
  private static final DefaultJWTClaimsVerifier<SecurityContext> CLAIMS_VERIFIER =
      createClaimsVerifier();

  /** Returns why {@code exp} or {@code nbf} excludes the current time, or null if neither does. */
  public @Nullable String findValidityError() {
    try {
      CLAIMS_VERIFIER.verify(claims, null);
      return null;
    } catch (ExpiredJWTException e) {
      return "the token expired at " + credential.expiresAt();
    } catch (BadJWTException e) {
      return "the token is not valid before " + claims.getNotBeforeTime().toInstant();
    }
  }

  private static DefaultJWTClaimsVerifier<SecurityContext> createClaimsVerifier() {
    DefaultJWTClaimsVerifier<SecurityContext> verifier = new DefaultJWTClaimsVerifier<>(null, null);
    verifier.setMaxClockSkew(0);
    return verifier;
  }
}
