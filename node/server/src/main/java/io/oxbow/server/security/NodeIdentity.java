package io.oxbow.server.security;

import io.netty.util.NetUtil;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/**
 * What a node's certificate says: its subject is {@code CN=name, T=role, OU=site}.
 *
 * @param credentialId what a revocation names: the serial number in hexadecimal
 * @param chain the certificate, followed by those of any intermediate CAs
 */
public record NodeIdentity(
    String name, String site, String credentialId, Instant expiresAt, List<X509Certificate> chain) {
  private static final String TITLE_OID = "2.5.4.12";

  /** Reads a chain that has been verified. */
  public static NodeIdentity fromChain(List<X509Certificate> chain) throws CertificateException {
    X509Certificate certificate = chain.getFirst();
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
    if (name == null || site == null || !Topology.getRoleOfSite(site).equals(attributes.get("T"))) {
      throw new CertificateException("certificate subject " + subject + " does not name a node");
    }
    return new NodeIdentity(
        name,
        site,
        formatCredentialId(certificate.getSerialNumber()),
        certificate.getNotAfter().toInstant(),
        chain);
  }

  /** Reads the certificate in a node's PEM file, without verifying it. */
  public static NodeIdentity readFile(Path file) throws IOException {
    try {
      return fromChain(IdentityFile.parseCertificates(ConfigurationFiles.readBytes(file)));
    } catch (CertificateException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the certificate has the name, site and host of {@code node}. */
  public boolean matchesNode(Topology.Node node) {
    try {
      Collection<List<?>> hosts = chain.getFirst().getSubjectAlternativeNames();
      // An IPv6 address has several spellings.
      InetAddress address = NetUtil.createInetAddressFromIpAddressString(node.host());
      String host = address == null ? node.host() : address.getHostAddress();
      return name.equals(node.name())
          && site.equals(node.site())
          && hosts != null
          && hosts.stream().anyMatch(entry -> host.equalsIgnoreCase(String.valueOf(entry.get(1))));
    } catch (CertificateException e) {
      return false;
    }
  }

  static String formatCredentialId(BigInteger serialNumber) {
    return serialNumber.toString(16);
  }
}
