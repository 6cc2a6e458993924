package io.oxbow.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.X509CertChainUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.oxbow.api.Protocol;
import io.oxbow.engine.catalog.Catalog;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies {@link KeyCertificate}s, which are JSON Web Tokens. A node signs with its TLS
 * key, so a stolen disk lets nobody certify a key for another site. Nodes without TLS are on one
 * machine and trust it, and use a secret of the catalog. Any thread may use it.
 *
 * @param tls null for plaintext
 */
public record KeyCertifier(@Nullable TlsContexts tls, Catalog catalog) {
  private static final JOSEObjectType TYPE = new JOSEObjectType("oxbow-signing-key+jwt");
  private static final String PUBLIC_KEY_CLAIM = "public_key";
  private static final String TOKEN_KEY_CLAIM = "token_key_id";

  public String issueCertificate(KeyCertificate certificate) {
    JWTClaimsSet claims =
        certificate
            .credential()
            .toClaims()
            .issuer(certificate.site())
            .claim(PUBLIC_KEY_CLAIM, certificate.publicKey())
            .claim(TOKEN_KEY_CLAIM, certificate.tokenKeyId())
            .claim(Protocol.FEATURE_VERSION_CLAIM, catalog.getFeatureVersion())
            .build();
    try {
      JWSSigner signer;
      JWSHeader.Builder header;
      if (tls == null) {
        signer = new MACSigner(getSharedKey());
        header = new JWSHeader.Builder(JWSAlgorithm.HS256);
      } else if (tls.key() instanceof ECPrivateKey key) {
        ECDSASigner ecdsa = new ECDSASigner(key);
        signer = ecdsa;
        header = createHeader(ecdsa.supportedECDSAAlgorithm(), tls);
      } else {
        signer = new RSASSASigner(tls.key());
        header = createHeader(JWSAlgorithm.PS256, tls);
      }
      SignedJWT token = new SignedJWT(header.type(TYPE).build(), claims);
      token.sign(signer);
      return token.serialize();
    } catch (JOSEException | GeneralSecurityException e) {
      throw new IllegalStateException("this node's key cannot sign a certificate", e);
    }
  }

  /** Returns null unless a node of the certificate's site, which is not revoked, has issued it. */
  public @Nullable KeyCertificate verifyCertificate(String text) {
    try {
      SignedJWT token = SignedJWT.parse(text);
      JWTClaimsSet claims = token.getJWTClaimsSet();
      if (!TYPE.equals(token.getHeader().getType())
          || !(tls == null
              ? token.verify(new MACVerifier(getSharedKey()))
              : isSignedAtSite(token, claims.getIssuer(), tls))) {
        return null;
      }
      String tokenKeyId = claims.getStringClaim(TOKEN_KEY_CLAIM);
      VerifiedToken holder = TokenVerifier.readClaims(claims, tokenKeyId);
      return holder == null
          ? null
          : new KeyCertificate(
              claims.getStringClaim(PUBLIC_KEY_CLAIM),
              holder.credential(),
              tokenKeyId,
              claims.getIssuer());
    } catch (ParseException | JOSEException | GeneralSecurityException | RuntimeException e) {
      // The library throws unchecked exceptions for some input, such as a header that is null.
      return null;
    }
  }

  private boolean isSignedAtSite(SignedJWT token, String site, TlsContexts contexts)
      throws ParseException, JOSEException, GeneralSecurityException {
    List<X509Certificate> chain = X509CertChainUtils.parse(token.getHeader().getX509CertChain());
    PKIXParameters trust =
        new PKIXParameters(
            contexts.authorities().stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    trust.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), trust);
    NodeIdentity node = NodeIdentity.fromChain(chain);
    return node.site().equals(site)
        && !catalog.isCredentialRevoked(node.credentialId())
        && !catalog.isPrincipalRevoked(Catalog.NODE_PRINCIPAL_PREFIX + node.name())
        && token.verify(
            new DefaultJWSVerifierFactory()
                .createJWSVerifier(token.getHeader(), chain.getFirst().getPublicKey()));
  }

  private static JWSHeader.Builder createHeader(JWSAlgorithm algorithm, TlsContexts contexts)
      throws GeneralSecurityException {
    List<Base64> chain = new ArrayList<>();
    for (X509Certificate certificate : contexts.identity().chain()) {
      if (!contexts.authorities().contains(certificate)) {
        chain.add(Base64.encode(certificate.getEncoded()));
      }
    }
    return new JWSHeader.Builder(algorithm).x509CertChain(chain);
  }

  private byte[] getSharedKey() {
    return Objects.requireNonNull(catalog.deriveSharedKey(TYPE.getType()));
  }
}
