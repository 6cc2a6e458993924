package io.oxbow.server.http;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Metrics;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.service.Refusal;
import java.util.concurrent.TimeUnit;

/** The resources that a node's clients share. Owned by the main loop. */
final class HttpBudgets {
  /** A body or response up to this size needs no budget, so imports cannot starve scanners. */
  static final int SMALL_MESSAGE_BYTES = 8 << 10;

  /** A transfer without progress for this long gives way to any other that does not fit. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Connections that have shown no valid token, by address. {@link HttpServer} bounds them. */
  final FairBudget anonymousConnections = new FairBudget(Long.MAX_VALUE);

  final FairBudget connections;
  final FairBudget requests;
  final FairBudget bodyBytes;
  final FairBudget responseBytes;

  HttpBudgets(ServerSettings.Http settings, Metrics metrics) {
    connections = new FairBudget(settings.maxConnections());
    requests = new FairBudget(settings.maxInFlightRequests());
    bodyBytes = new FairBudget(settings.maxBufferedBytes(), STALL_NANOS, System::nanoTime);
    responseBytes = new FairBudget(settings.maxResponseBytes(), STALL_NANOS, System::nanoTime);
    metrics.registerGauge(
        "http_in_flight_requests", "Requests and streams being served", requests::getUsedAmount);
    metrics.registerGauge(
        "http_buffered_bytes", "Bytes of large request bodies held", bodyBytes::getUsedAmount);
    metrics.registerGauge(
        "http_response_bytes",
        "Bytes of large responses held or reserved",
        responseBytes::getUsedAmount);
  }

  static Refusal createRefusal(String setting, long limit) {
    return new Refusal(
        ErrorCode.OVERLOADED,
        "the principal's share of " + setting + "=" + limit + " is in use at this node");
  }
}
