package io.oxbow.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A node's TLS contexts. Netty chooses BoringSSL where its native library loads, else the JDK.
 *
 * @param authorityNames the subjects of the trusted CA certificates
 * @param issuerNames the issuers in this node's certificate chain
 * @param linkServer requires a certificate from the fleet CA
 * @param linkClient leaves the name check to the link handshake, since a node is identified by its
 *     name and not by its address
 */
public record TlsContexts(
    NodeIdentity identity,
    PrivateKey key,
    List<X509Certificate> authorities,
    List<String> authorityNames,
    List<String> issuerNames,
    SslContext httpServer,
    SslContext linkServer,
    SslContext linkClient) {
  private static final String LINK_PROTOCOL = "TLSv1.3";

  /** The key store stays in memory. The default type would derive a key, in 10,000 rounds. */
  private static final String KEY_STORE_TYPE = "JKS";

  /** Loads {@code files}, which must hold the certificate of {@code node}. */
  public static TlsContexts load(TlsFiles files, Topology.Node node) {
    byte[] authority = ConfigurationFiles.readBytes(files.caCertificate());
    byte[] pem = ConfigurationFiles.readBytes(files.identity());
    try {
      checkPrivate(files.identity());
      IdentityFile own = IdentityFile.parsePem(pem);
      NodeIdentity identity = NodeIdentity.fromChain(own.chain());
      if (!identity.name().equals(node.name()) || !identity.site().equals(node.site())) {
        throw new ConfigurationException(
            "%s is the certificate of node %s at site %s, expected node %s at site %s"
                .formatted(
                    files.identity(), identity.name(), identity.site(), node.name(), node.site()));
      }
      return new TlsContexts(
          identity,
          own.key(),
          IdentityFile.parseCertificates(authority),
          IdentityFile.parseCertificates(authority).stream()
              .map(ca -> ca.getSubjectX500Principal().getName())
              .toList(),
          listIssuerNames(own.chain()),
          SslContextBuilder.forServer(own.key(), own.chain())
              .keyStoreType(KEY_STORE_TYPE)
              .protocols(LINK_PROTOCOL, "TLSv1.2")
              .build(),
          SslContextBuilder.forServer(own.key(), own.chain())
              .keyStoreType(KEY_STORE_TYPE)
              .protocols(LINK_PROTOCOL)
              .trustManager(toStream(authority))
              .clientAuth(ClientAuth.REQUIRE)
              .build(),
          SslContextBuilder.forClient()
              .protocols(LINK_PROTOCOL)
              .keyManager(own.key(), own.chain())
              .keyStoreType(KEY_STORE_TYPE)
              .trustManager(toStream(authority))
              .endpointIdentificationAlgorithm(null)
              .build());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot load %s with %s: %s"
              .formatted(files.identity(), files.caCertificate(), e.getMessage()),
          e);
    }
  }

  /** Returns whether the CA of {@code chain}, which a handshake has verified, is still trusted. */
  public boolean trustsIssuerOf(List<X509Certificate> chain) {
    return listIssuerNames(chain).stream().anyMatch(authorityNames::contains);
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "TlsContexts[" + identity.name() + "]";
  }

  private static List<String> listIssuerNames(List<X509Certificate> chain) {
    return chain.stream().map(each -> each.getIssuerX500Principal().getName()).toList();
  }

  private static void checkPrivate(Path file) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      throw new ConfigurationException(
          file + " holds a private key and every user can read it; run chmod 600 on it");
    }
  }

  private static InputStream toStream(byte[] bytes) {
    return new ByteArrayInputStream(bytes);
  }
}
