package io.oxbow.client.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** TLS settings that trust only the certificate authorities of one PEM file. */
public record CertificateTrust(SSLContext sslContext, X509TrustManager trustManager) {
  public static CertificateTrust readFile(Path caCertificateFile) throws IOException {
    try (InputStream input = Files.newInputStream(caCertificateFile)) {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (Certificate ca : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        anchors.setCertificateEntry("ca-" + anchors.size(), ca);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(anchors);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return new CertificateTrust(context, (X509TrustManager) trust.getTrustManagers()[0]);
    } catch (GeneralSecurityException e) {
      throw new IOException(caCertificateFile + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }
}
