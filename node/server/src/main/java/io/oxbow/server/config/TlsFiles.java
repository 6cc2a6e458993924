package io.oxbow.server.config;

import static io.oxbow.server.config.ConfigurationFiles.requireField;

import java.nio.file.Path;

/**
 * A node's PEM files. It reloads them when they change.
 *
 * @param caCertificate the fleet CA's certificate, or several while the CA is being replaced
 * @param identity the node's private key and certificate, in one file so that renewal is atomic
 */
public record TlsFiles(Path caCertificate, Path identity) {
  public TlsFiles {
    requireField(caCertificate, "tls.ca_certificate");
    requireField(identity, "tls.identity");
  }
}
