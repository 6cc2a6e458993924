package io.oxbow.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The configuration of an {@link OxbowClient}. Setters return this object. Not thread-safe. */
public final class ClientOptions {
  private final List<URI> nodeUrls;
  private final Supplier<String> bearerToken;
  private Duration failoverTimeout = FailoverTimeout.DEFAULT_MINIMUM;
  private Duration requestTimeout = Duration.ofSeconds(10);
  private @Nullable HttpClient httpClient;

  /** Give all clients of a site the same order of {@code nodeUrls}: they prefer the first. */
  public ClientOptions(List<URI> nodeUrls, String bearerToken) {
    this(nodeUrls, () -> bearerToken);
  }

  /** Calls {@code bearerToken} for each request, so that the token can be renewed. */
  public ClientOptions(List<URI> nodeUrls, Supplier<String> bearerToken) {
    if (nodeUrls.isEmpty()) {
      throw new IllegalArgumentException("nodeUrls is empty");
    }
    nodeUrls.forEach(ClientOptions::checkUrl);
    this.nodeUrls = new ArrayList<>(nodeUrls);
    this.bearerToken = bearerToken;
  }

  /** Makes the next client prefer the next node, so that a bulk load can use all of them. */
  public ClientOptions rotateNodes() {
    Collections.rotate(nodeUrls, -1);
    return this;
  }

  /**
   * Sets how long a node may stay silent before the next one is asked too. Default 200 ms. It grows
   * up to tenfold while acknowledgements are slow.
   */
  public ClientOptions setFailoverTimeout(Duration failoverTimeout) {
    this.failoverTimeout = failoverTimeout;
    return this;
  }

  /** Sets how long a call tries all nodes before it fails. Default 10 s. */
  public ClientOptions setRequestTimeout(Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    return this;
  }

  /** Trusts only the certificate authorities in the PEM file {@code caCertificateFile}. */
  public ClientOptions setCaCertificate(Path caCertificateFile) throws IOException {
    return setHttpClient(createHttpClient(caCertificateFile));
  }

  /** Shares connections and threads with other clients, or supplies other TLS settings. */
  public ClientOptions setHttpClient(HttpClient httpClient) {
    this.httpClient = httpClient;
    return this;
  }

  /** Returns an HTTP client that trusts {@code caCertificateFile}, or the JDK's CAs for null. */
  public static HttpClient createHttpClient(@Nullable Path caCertificateFile) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (caCertificateFile != null) {
      builder.sslContext(createSslContext(caCertificateFile));
    }
    return builder.build();
  }

  List<URI> getNodeUrls() {
    return List.copyOf(nodeUrls);
  }

  Supplier<String> getBearerToken() {
    return bearerToken;
  }

  Duration getFailoverTimeout() {
    return failoverTimeout;
  }

  Duration getRequestTimeout() {
    return requestTimeout;
  }

  HttpClient getOrCreateHttpClient() {
    return httpClient == null ? HttpClient.newHttpClient() : httpClient;
  }

  private static SSLContext createSslContext(Path caCertificateFile) throws IOException {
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
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(caCertificateFile + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  private static void checkUrl(URI url) {
    String host = url.getHost();
    if (host == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException("node URL " + url + " is not https://HOST:PORT");
    }
    if (url.getScheme().equals("http") && !host.matches("localhost|127(\\.\\d+){3}|\\[::1]")) {
      throw new IllegalArgumentException(
          "node URL " + url + " would expose the token; http is allowed on loopback only");
    }
  }
}
