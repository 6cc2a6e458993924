package io.oxbow.server.config;

/**
 * The settings of the process around a node's role.
 *
 * @param debugLog whether the log includes debug records
 */
public record ServerSettings(Http http, Transport transport, boolean debugLog) {
  public static final ServerSettings DEFAULTS =
      new ServerSettings(
          new Http(4 << 20, 32 << 10, 32L << 20, 10_000, 10_000, 100_000, 300_000, 60_000, "*"),
          new Transport(2, 8 << 20, 10_000),
          false);

  /**
   * The limits of the HTTP API.
   *
   * @param maxBufferedBytes the total of the large request bodies that the node holds at once
   * @param principalRequestsPerSecond each principal's rate, and also its burst
   * @param bodyTimeoutMillis the time from a request's headers to the end of its body
   * @param corsOrigin the origin whose pages may call the API, or {@code *}
   */
  public record Http(
      int maxBodyBytes,
      int maxHeaderBytes,
      long maxBufferedBytes,
      int maxConnections,
      int maxInFlightRequests,
      int principalRequestsPerSecond,
      long idleTimeoutMillis,
      long bodyTimeoutMillis,
      String corsOrigin) {
    public Http {
      checkPositive(maxBodyBytes, "http.max_body_bytes");
      checkPositive(maxHeaderBytes, "http.max_header_bytes");
      checkPositive(maxConnections, "http.max_connections");
      checkPositive(maxInFlightRequests, "http.max_in_flight_requests");
      checkPositive(principalRequestsPerSecond, "http.principal_requests_per_second");
      checkPositive(idleTimeoutMillis, "http.idle_timeout_millis");
      checkPositive(bodyTimeoutMillis, "http.body_timeout_millis");
      if (maxBufferedBytes < maxBodyBytes) {
        throw new IllegalArgumentException("http.max_buffered_bytes is below http.max_body_bytes");
      }
      if (corsOrigin.chars().anyMatch(character -> character <= ' ' || character > '~')) {
        throw new IllegalArgumentException("http.cors_origin is neither one origin nor *");
      }
    }
  }

  /**
   * The transport between nodes.
   *
   * @param commitThreadCount the socket threads of a commit node; a site node uses its main loop
   * @param maxUndeliveredBytes how far a link reads ahead of a listener on another thread
   */
  public record Transport(
      int commitThreadCount, int maxUndeliveredBytes, int handshakeTimeoutMillis) {
    public Transport {
      checkPositive(commitThreadCount, "transport.commit_thread_count");
      checkPositive(maxUndeliveredBytes, "transport.max_undelivered_bytes");
      checkPositive(handshakeTimeoutMillis, "transport.handshake_timeout_millis");
    }
  }

  private static void checkPositive(long value, String key) {
    if (value <= 0) {
      throw new IllegalArgumentException(key + " is " + value + ", expected a positive number");
    }
  }
}
