package io.oxbow.client;

import io.oxbow.client.core.NodePool;
import io.oxbow.client.http.CertificateTrust;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import okhttp3.ConnectionPool;
import okhttp3.ConnectionSpec;
import okhttp3.OkHttpClient;
import org.jspecify.annotations.Nullable;

/** The configuration of an {@link OxbowClient}. Setters return this object. Not thread-safe. */
public final class ClientOptions {
  private static final int MAX_IDLE_CONNECTIONS = 64;
  private static final long IDLE_CONNECTION_SECONDS = 50;

  private final List<URI> nodeUrls;
  private final Supplier<String> bearerToken;
  private Duration failoverTimeout = NodePool.DEFAULT_FAILOVER_TIMEOUT;
  private Duration requestTimeout = NodePool.DEFAULT_REQUEST_TIMEOUT;
  private @Nullable OkHttpClient httpClient;
  private @Nullable String legacyOutboxPrincipal;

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

  /** Names who submitted the writes of an outbox of release 0.1.0 that does not show it. */
  public ClientOptions setLegacyOutboxPrincipal(String principal) {
    this.legacyOutboxPrincipal = principal;
    return this;
  }

  /** Trusts only the certificate authorities in the PEM file {@code caCertificateFile}. */
  public ClientOptions setCaCertificate(Path caCertificateFile) throws IOException {
    return setHttpClient(createHttpClient(caCertificateFile));
  }

  /** Shares connections with other clients, or supplies other TLS settings. */
  public ClientOptions setHttpClient(OkHttpClient httpClient) {
    this.httpClient = httpClient;
    return this;
  }

  /**
   * Returns an HTTP client that trusts {@code caCertificateFile}, or the platform's CAs for null.
   */
  public static OkHttpClient createHttpClient(@Nullable Path caCertificateFile) throws IOException {
    OkHttpClient.Builder builder = createBuilder();
    if (caCertificateFile != null) {
      CertificateTrust trust = CertificateTrust.readFile(caCertificateFile);
      builder.sslSocketFactory(trust.sslContext().getSocketFactory(), trust.trustManager());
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

  @Nullable String findLegacyOutboxPrincipal() {
    return legacyOutboxPrincipal;
  }

  OkHttpClient getOrCreateHttpClient() {
    if (httpClient != null) {
      return httpClient;
    }
    OkHttpClient.Builder builder = createBuilder();
    if (nodeUrls.stream().allMatch(url -> url.getScheme().equals("http"))) {
      // This spares loading the platform's certificate authorities.
      builder.connectionSpecs(List.of(ConnectionSpec.CLEARTEXT));
    }
    return builder.build();
  }

  private static OkHttpClient.Builder createBuilder() {
    return new OkHttpClient.Builder().connectionPool(createConnectionPool());
  }

  static ConnectionPool createConnectionPool() {
    return new ConnectionPool(MAX_IDLE_CONNECTIONS, IDLE_CONNECTION_SECONDS, TimeUnit.SECONDS);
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
