package io.oxbow.server.http;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Metrics;
import io.oxbow.server.process.NodeMetrics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts requests by route, and refusals by code. */
final class RequestCounters {
  private final NodeMetrics metrics;
  private final Map<Route, Metrics.Counter> requestCounters = new EnumMap<>(Route.class);
  private final Map<ErrorCode, Metrics.Counter> refusalCounters = new EnumMap<>(ErrorCode.class);

  RequestCounters(NodeMetrics metrics) {
    this.metrics = metrics;
  }

  void countRequest(Route route) {
    requestCounters
        .computeIfAbsent(route, key -> createCounter("http_requests", "Requests", "route", key))
        .increment();
  }

  void countRefusal(ErrorCode code) {
    refusalCounters
        .computeIfAbsent(
            code, key -> createCounter("http_refusals", "Refused requests", "code", key))
        .increment();
  }

  private Metrics.Counter createCounter(
      String name, String description, String label, Enum<?> value) {
    List<String> labels = List.of(label, value.name().toLowerCase(Locale.ROOT));
    return metrics.getLabeledCounter(name, description, labels);
  }
}
