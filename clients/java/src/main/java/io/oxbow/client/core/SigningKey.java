package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.CertificateReply;
import io.oxbow.api.Protocol;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key of one sign-in, which lasts as long as its bearer token is the current one. Binary values
 * are in base64url.
 *
 * @param tokenHash the SHA-256 of that token. A client cannot verify a token, so any other may be
 *     forged, whichever principal it names
 * @param certificate null until a node has certified the key
 * @param certificatesBySite the newest of each site, which accepts no other site's
 * @param expiresAtMillis that token's expiry; 0 in an earlier release's file
 */
public record SigningKey(
    String principal,
    String tokenHash,
    String privateKey,
    String publicKey,
    @Nullable CertificateReply certificate,
    @Nullable Map<String, String> certificatesBySite,
    long expiresAtMillis) {
  static SigningKey generate(String principal, String bearerToken) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      return new SigningKey(
          principal,
          computeTokenHash(bearerToken),
          encodeBytes(pair.getPrivate().getEncoded()),
          encodeBytes(pair.getPublic().getEncoded()),
          null,
          null,
          1000 * BearerCredential.readClaims(bearerToken).path("exp").asLong());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform cannot generate a P-256 key", e);
    }
  }

  static String computeTokenHash(String bearerToken) {
    try {
      return encodeBytes(MessageDigest.getInstance("SHA-256").digest(bearerToken.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform lacks SHA-256", e);
    }
  }

  SigningKey withCertificate(CertificateReply reply, @Nullable String site) {
    Map<String, String> certificates = copyCertificates();
    if (site != null) {
      certificates.put(site, reply.certificate());
    }
    return new SigningKey(
        principal, tokenHash, privateKey, publicKey, reply, certificates, expiresAtMillis);
  }

  /** Returns the certificates of the sites that did not issue {@link #certificate}, or null. */
  @Nullable Map<String, String> findOtherCertificates() {
    Map<String, String> others = copyCertificates();
    if (certificate != null) {
      others.values().remove(certificate.certificate());
    }
    return others.isEmpty() ? null : others;
  }

  /**
   * Returns whether every site that has certified this key reads {@code submitted_with}. A signed
   * write cannot be resent without a field that its site refuses.
   */
  boolean canSignSubmitter() {
    return certificate != null
        && Stream.concat(Stream.of(certificate.certificate()), copyCertificates().values().stream())
            .map(text -> BearerCredential.readClaims(text).path(Protocol.FEATURE_VERSION_CLAIM))
            .allMatch(version -> version.asInt() >= Protocol.SUBMITTER_FEATURE_VERSION);
  }

  private Map<String, String> copyCertificates() {
    return certificatesBySite == null ? new TreeMap<>() : new TreeMap<>(certificatesBySite);
  }

  String signPayload(String payload) {
    try {
      PKCS8EncodedKeySpec encoded =
          new PKCS8EncodedKeySpec(Base64.getUrlDecoder().decode(privateKey));
      Signature signer = Signature.getInstance("SHA256withECDSA");
      signer.initSign(KeyFactory.getInstance("EC").generatePrivate(encoded));
      signer.update(payload.getBytes(UTF_8));
      return encodeBytes(signer.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform cannot sign with a P-256 key", e);
    }
  }

  @Override
  public String toString() {
    return "a signing key of " + principal;
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
