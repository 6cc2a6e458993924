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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/**
 * A node's TLS contexts. Netty chooses BoringSSL where its native library loads, else the JDK.
 *
 * @param linkServer requires a certificate from the fleet CA
 * @param linkClient leaves the name check to the link handshake, since a node is identified by its
 *     name and not by its address
 */
public record TlsContexts(
    NodeIdentity identity, SslContext httpServer, SslContext linkServer, SslContext linkClient) {
  private static final String LINK_PROTOCOL = "TLSv1.3";
  private static final String CERTIFICATE_HEADER = "-----BEGIN CERTIFICATE-----";

  /** Loads {@code files}, which must hold the certificate of {@code node}. */
  public static TlsContexts load(TlsFiles files, Topology.Node node) {
    byte[] authority = ConfigurationFiles.readBytes(files.caCertificate());
    byte[] pem = ConfigurationFiles.readBytes(files.identity());
    try {
      checkPrivate(files.identity());
      NodeIdentity identity = NodeIdentity.fromCertificate(parseFirstCertificate(pem));
      if (!identity.name().equals(node.name()) || !identity.site().equals(node.site())) {
        throw new ConfigurationException(
            "%s is the certificate of node %s at site %s, expected node %s at site %s"
                .formatted(
                    files.identity(), identity.name(), identity.site(), node.name(), node.site()));
      }
      return new TlsContexts(
          identity,
          SslContextBuilder.forServer(toStream(pem), toStream(pem))
              .protocols(LINK_PROTOCOL, "TLSv1.2")
              .build(),
          SslContextBuilder.forServer(toStream(pem), toStream(pem))
              .protocols(LINK_PROTOCOL)
              .trustManager(toStream(authority))
              .clientAuth(ClientAuth.REQUIRE)
              .build(),
          SslContextBuilder.forClient()
              .protocols(LINK_PROTOCOL)
              .keyManager(toStream(pem), toStream(pem))
              .trustManager(toStream(authority))
              .endpointIdentificationAlgorithm(null)
              .build());
    } catch (IOException | CertificateException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot load %s with %s: %s"
              .formatted(files.identity(), files.caCertificate(), e.getMessage()),
          e);
    }
  }

  private static void checkPrivate(Path file) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      throw new ConfigurationException(
          file + " holds a private key and every user can read it; run chmod 600 on it");
    }
  }

  private static X509Certificate parseFirstCertificate(byte[] pem) throws CertificateException {
    int start = new String(pem, StandardCharsets.ISO_8859_1).indexOf(CERTIFICATE_HEADER);
    if (start < 0) {
      throw new CertificateException("no PEM certificate found");
    }
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(pem, start, pem.length - start));
  }

  private static InputStream toStream(byte[] bytes) {
    return new ByteArrayInputStream(bytes);
  }
}
