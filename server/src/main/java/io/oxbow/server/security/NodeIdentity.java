package io.oxbow.server.security;

import io.oxbow.server.config.Topology;
import java.math.BigInteger;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/**
 * What a node's certificate says: its subject is {@code CN=name, T=role, OU=site}.
 *
 * @param credentialId what a revocation names: the serial number in hexadecimal
 */
public record NodeIdentity(String name, String site, String credentialId, Instant expiresAt) {
  private static final String TITLE_OID = "2.5.4.12";

  /** Reads a certificate whose chain has been verified. */
  public static NodeIdentity fromCertificate(X509Certificate certificate)
      throws CertificateException {
    String subject =
        certificate
            .getSubjectX500Principal()
            .getName(X500Principal.RFC2253, Map.of(TITLE_OID, "T"));
    Map<String, String> attributes = new HashMap<>();
    try {
      for (Rdn attribute : new LdapName(subject).getRdns()) {
        attributes.put(attribute.getType(), attribute.getValue().toString());
      }
    } catch (InvalidNameException e) {
      throw new CertificateException("malformed certificate subject " + subject, e);
    }
    String name = attributes.get("CN");
    String site = attributes.get("OU");
    String expectedRole = Topology.COMMIT_SITE.equals(site) ? "commit" : "site";
    if (name == null || site == null || !expectedRole.equals(attributes.get("T"))) {
      throw new CertificateException("certificate subject " + subject + " does not name a node");
    }
    return new NodeIdentity(
        name,
        site,
        formatCredentialId(certificate.getSerialNumber()),
        certificate.getNotAfter().toInstant());
  }

  static String formatCredentialId(BigInteger serialNumber) {
    return serialNumber.toString(16);
  }
}
