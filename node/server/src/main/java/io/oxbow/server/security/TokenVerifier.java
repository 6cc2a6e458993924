package io.oxbow.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.ConfigurationFiles;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Verifies the signatures of access tokens against a set of public keys. Thread-safe. */
public final class TokenVerifier {
  private final Map<String, JWSVerifier> verifiersByKeyId;

  private TokenVerifier(Map<String, JWSVerifier> verifiersByKeyId) {
    this.verifiersByKeyId = verifiersByKeyId;
  }

  /** Reads a JSON Web Key Set. It holds two keys while the signing key is being replaced. */
  public static TokenVerifier read(Path file) {
    String errorMessage = file + " is not a JSON Web Key Set of public EC keys";
    Map<String, JWSVerifier> verifiers = new LinkedHashMap<>();
    try {
      for (JWK key :
          JWKSet.parse(new String(ConfigurationFiles.readBytes(file), UTF_8)).getKeys()) {
        if (key.isPrivate() || !(key instanceof ECKey publicKey)) {
          throw new ConfigurationException(errorMessage);
        }
        verifiers.put(publicKey.computeThumbprint().toString(), new ECDSAVerifier(publicKey));
      }
    } catch (ParseException | JOSEException e) {
      throw new ConfigurationException(errorMessage, e);
    }
    if (verifiers.isEmpty()) {
      throw new ConfigurationException(errorMessage);
    }
    return new TokenVerifier(verifiers);
  }

  /** Returns the thumbprints of the keys. */
  public List<String> listKeyIds() {
    return List.copyOf(verifiersByKeyId.keySet());
  }

  /**
   * Returns the claims of a well-formed token that one of the keys signed, otherwise null. Validity
   * period, site and revocation are the caller's to check, on each use.
   */
  public @Nullable VerifiedToken verifyToken(String bearerToken) {
    try {
      SignedJWT token = SignedJWT.parse(bearerToken);
      for (Map.Entry<String, JWSVerifier> entry : verifiersByKeyId.entrySet()) {
        if (token.verify(entry.getValue())) {
          return readClaims(token.getJWTClaimsSet(), entry.getKey());
        }
      }
      return null;
    } catch (ParseException | JOSEException | RuntimeException e) {
      // The library throws unchecked exceptions for some input, such as a header that is null.
      return null;
    }
  }

  static @Nullable VerifiedToken readClaims(JWTClaimsSet claims, String keyId)
      throws ParseException {
    String role = claims.getStringClaim(Credential.ROLE_CLAIM);
    if (role == null
        || claims.getExpirationTime() == null
        || !isValidName(claims.getJWTID())
        || !isValidName(claims.getSubject())) {
      return null;
    }
    Instant expiresAt = claims.getExpirationTime().toInstant();
    return new VerifiedToken(
        new Credential(
            claims.getJWTID(),
            claims.getSubject(),
            Role.valueOf(role.toUpperCase(Locale.ROOT)),
            claims.getAudience(),
            expiresAt),
        claims,
        keyId);
  }

  private static boolean isValidName(@Nullable String name) {
    return name != null && SessionKey.isValidName(name);
  }
}
