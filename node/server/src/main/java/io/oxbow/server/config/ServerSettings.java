package io.oxbow.server.config;

import static io.oxbow.runtime.SettingRanges.checkPositive;

import io.oxbow.runtime.Setting;
import io.oxbow.service.CommittedReads;

/**
 * The settings of the process around a node's role.
 *
 * @param debugLog whether the log includes debug records
 */
public record ServerSettings(
    Http http, Transport transport, @Setting("debug_log") boolean debugLog) {
  public static final ServerSettings DEFAULTS =
      new ServerSettings(
          new Http(
              4 << 20,
              32 << 10,
              32L << 20,
              256L << 20,
              10_000,
              10_000,
              100_000,
              300_000,
              60_000,
              "*"),
          new Transport(2, 8 << 20, 60_000, ""),
          false);

  /**
   * The limits of the HTTP API.
   *
   * @param maxBufferedBytes the total of the large request bodies that the node holds at once
   * @param maxResponseBytes the total of the large responses that clients have not read yet
   * @param principalRequestsPerSecond each principal's rate, and also its burst
   * @param bodyTimeoutMillis how long a request's body may make no progress
   * @param corsOrigin the origin whose pages may call the API, or {@code *}
   */
  public record Http(
      @Setting("http.max_body_bytes") int maxBodyBytes,
      @Setting("http.max_header_bytes") int maxHeaderBytes,
      @Setting("http.max_buffered_bytes") long maxBufferedBytes,
      @Setting("http.max_response_bytes") long maxResponseBytes,
      @Setting("http.max_connections") int maxConnections,
      @Setting("http.max_in_flight_requests") int maxInFlightRequests,
      @Setting("http.principal_requests_per_second") int principalRequestsPerSecond,
      @Setting("http.idle_timeout_millis") long idleTimeoutMillis,
      @Setting("http.body_timeout_millis") long bodyTimeoutMillis,
      @Setting("http.cors_origin") String corsOrigin) {
    public Http {
      checkPositive("http.max_body_bytes", maxBodyBytes);
      checkPositive("http.max_header_bytes", maxHeaderBytes);
      checkPositive("http.max_connections", maxConnections);
      checkPositive("http.max_in_flight_requests", maxInFlightRequests);
      checkPositive("http.principal_requests_per_second", principalRequestsPerSecond);
      checkPositive("http.idle_timeout_millis", idleTimeoutMillis);
      checkPositive("http.body_timeout_millis", bodyTimeoutMillis);
      if (maxBufferedBytes < maxBodyBytes) {
        throw new IllegalArgumentException("http.max_buffered_bytes is below http.max_body_bytes");
      }
      if (maxResponseBytes < CommittedReads.MAX_PAGE_BYTES) {
        throw new IllegalArgumentException(
            "http.max_response_bytes is below " + CommittedReads.MAX_PAGE_BYTES);
      }
      if (corsOrigin.chars().anyMatch(character -> character <= ' ' || character > '~')) {
        throw new IllegalArgumentException("http.cors_origin is neither one origin nor *");
      }
    }
  }

  /**
   * The transport between nodes.
   *
   * @param commitThreadCount the socket threads of a commit node, for the links whose loops cannot
   *     poll sockets
   * @param maxUndeliveredBytes how far a link reads ahead of a listener on another thread
   * @param proxiedSite if not empty, only links to this site use the node file's {@code link_proxy}
   */
  public record Transport(
      @Setting("transport.commit_thread_count") int commitThreadCount,
      @Setting("transport.max_undelivered_bytes") int maxUndeliveredBytes,
      @Setting("transport.handshake_timeout_millis") int handshakeTimeoutMillis,
      @Setting("transport.proxied_site") String proxiedSite) {
    public Transport {
      checkPositive("transport.commit_thread_count", commitThreadCount);
      checkPositive("transport.max_undelivered_bytes", maxUndeliveredBytes);
      checkPositive("transport.handshake_timeout_millis", handshakeTimeoutMillis);
    }
  }
}
