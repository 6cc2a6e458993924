package io.oxbow.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.SignedJWT;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.ConfigurationFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;

/**
 * Signs access tokens, which are ES256 JSON Web Tokens. Nodes hold only the public key, so a
 * disconnected site verifies tokens and no site can issue one. Thread-safe.
 */
public final class TokenIssuer {
  /** Far longer than any outage, since a disconnected site's scanners cannot get new tokens. */
  public static final Duration DEFAULT_LIFETIME = Duration.ofDays(90);

  private final ECKey signingKey;

  /** A bearer token and its claims. */
  public record IssuedToken(String bearerToken, Credential credential) {
    @Override
    public String toString() {
      return "IssuedToken[" + credential + "]";
    }
  }

  private TokenIssuer(ECKey signingKey) {
    this.signingKey = signingKey;
  }

  /** Creates an issuer with a new key. */
  public static TokenIssuer generate() {
    try {
      return new TokenIssuer(
          new ECKeyGenerator(Curve.P_256)
              .keyIDFromThumbprint(true)
              .issueTime(Date.from(Instant.now()))
              .generate());
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK cannot generate a P-256 key", e);
    }
  }

  /** Reads what {@link #writePrivateKey} wrote. */
  public static TokenIssuer read(Path privateKeyFile) {
    String errorMessage = privateKeyFile + " is not a private token signing key";
    try {
      ECKey key = ECKey.parse(new String(ConfigurationFiles.readBytes(privateKeyFile), UTF_8));
      if (!key.isPrivate()) {
        throw new ConfigurationException(errorMessage);
      }
      return new TokenIssuer(key);
    } catch (ParseException e) {
      throw new ConfigurationException(errorMessage, e);
    }
  }

  public void writePrivateKey(Path file) throws IOException {
    ConfigurationFiles.writeSecretFile(file, signingKey.toJSONString().getBytes(UTF_8));
  }

  /** Writes the file that a node's {@code token_public_key} names. */
  public void writePublicKey(Path file) throws IOException {
    writeKeySet(file, List.of(signingKey.toPublicJWK()));
  }

  /** Adds this issuer's public key to the key set in {@code file}. */
  public void addPublicKey(Path file) throws IOException {
    List<JWK> keys = readOtherKeys(file);
    keys.add(signingKey.toPublicJWK());
    writeKeySet(file, keys);
  }

  /** Removes this issuer's public key from {@code file}, and keeps the other keys. */
  public void removePublicKey(Path file) throws IOException {
    writeKeySet(file, readOtherKeys(file));
  }

  /** Returns the key's thumbprint. */
  public String getKeyId() {
    return signingKey.getKeyID();
  }

  /** Returns false for a key from release 0.1.0, which kept no inventory of its tokens. */
  public boolean hasCompleteInventory() {
    return signingKey.getIssueTime() != null;
  }

  private List<JWK> readOtherKeys(Path file) throws IOException {
    try {
      List<JWK> keys = new ArrayList<>(JWKSet.load(file.toFile()).getKeys());
      keys.removeIf(key -> getKeyId().equals(key.getKeyID()));
      return keys;
    } catch (ParseException e) {
      throw new ConfigurationException(file + " is not a JSON Web Key Set", e);
    }
  }

  private static void writeKeySet(Path file, List<JWK> keys) throws IOException {
    ConfigurationFiles.writePublicFile(file, new JWKSet(keys).toString().getBytes(UTF_8));
  }

  /** Issues a token that the nodes of {@code sites} accept; {@code "hq"} names the commit nodes. */
  public IssuedToken issueToken(
      String principal, Role role, List<String> sites, Duration lifetime) {
    if (!SessionKey.isValidName(principal) || sites.isEmpty()) {
      throw new ConfigurationException(
          "a token needs a site, and a principal of 1 to "
              + SessionKey.MAX_NAME_BYTES
              + " bytes without control characters");
    }
    Credential credential =
        new Credential(
            CredentialIds.generateId(),
            principal,
            role,
            List.copyOf(sites),
            Instant.now().plus(lifetime).truncatedTo(ChronoUnit.SECONDS));
    SignedJWT token =
        new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), credential.toClaims().build());
    try {
      token.sign(new ECDSASigner(signingKey));
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK cannot sign with ES256", e);
    }
    return new IssuedToken(token.serialize(), credential);
  }
}
