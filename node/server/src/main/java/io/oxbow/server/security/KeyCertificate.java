package io.oxbow.server.security;

import com.nimbusds.jose.jwk.Curve;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.ECPublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A site node's statement that the holder of a token has presented a device's public key. It is no
 * credential: without the private key it authorizes nothing.
 *
 * @param publicKey a P-256 key as base64url of its SubjectPublicKeyInfo
 * @param tokenKeyId the key that signed the token
 * @param site that of the certifying node
 */
public record KeyCertificate(
    String publicKey, Credential credential, String tokenKeyId, String site) {
  /** WebCrypto gives the two integers side by side, and Android gives them in DER. */
  private static final int PLAIN_SIGNATURE_BYTES = 64;

  /** Returns null unless {@code text} is a valid {@link #publicKey}. */
  public static @Nullable PublicKey parsePublicKey(String text) {
    try {
      X509EncodedKeySpec encoded = new X509EncodedKeySpec(Base64.getUrlDecoder().decode(text));
      PublicKey key = KeyFactory.getInstance("EC").generatePublic(encoded);
      return Curve.P_256.equals(Curve.forECParameterSpec(((ECPublicKey) key).getParams()))
          ? key
          : null;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return null;
    }
  }

  /** Returns whether {@code signature}, in base64url, is the key's for {@code payload}. */
  public boolean isSignature(byte[] payload, String signature) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(signature);
      Signature verifier =
          Signature.getInstance(
              bytes.length == PLAIN_SIGNATURE_BYTES
                  ? "SHA256withECDSAinP1363Format"
                  : "SHA256withECDSA");
      verifier.initVerify(parsePublicKey(publicKey));
      verifier.update(payload);
      return verifier.verify(bytes);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }
}
