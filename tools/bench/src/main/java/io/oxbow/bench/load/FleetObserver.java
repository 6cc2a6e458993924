package io.oxbow.bench.load;

import io.netty.channel.EventLoop;
import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.HttpTransport;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.checker.history.HistoryEvent.FinalStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Blocking requests for status, metrics and records, on an event loop that has no load.
 * Thread-safe.
 */
public final class FleetObserver {
  private static final long STATUS_TIMEOUT_MILLIS = 1_000;
  private static final Pattern METRIC_LINE =
      Pattern.compile(
          "^(?:oxbow_)?(\\w+?)(?:_total)?(?:\\{.*})? (-?[\\d.]+(?:[eE][+-]?\\d+)?)$",
          Pattern.MULTILINE);

  /** A node's status. One that does not answer is not ready and has zeros. */
  public record Status(
      Fleet.Node node, boolean isReady, boolean isLeader, long csn, long tentativeCount) {
    FinalStatus toEvent() {
      return new FinalStatus(node.name(), isReady, csn, tentativeCount);
    }
  }

  private final Fleet fleet;
  private final HttpTransport transport;
  private final EventLoop loop;
  private final Map<Fleet.Node, HttpEndpoint> endpoints = new ConcurrentHashMap<>();

  FleetObserver(Fleet fleet, HttpTransport transport, EventLoop loop) {
    this.fleet = fleet;
    this.transport = transport;
    this.loop = loop;
  }

  public Fleet getFleet() {
    return fleet;
  }

  public Status fetchStatus(Fleet.Node node) {
    HttpReply reply = fetchPath(node, "/v1/status", STATUS_TIMEOUT_MILLIS);
    JsonObject status = reply.isSuccess() ? reply.parseBody() : JsonObject.EMPTY;
    return new Status(
        node,
        status.isTrue("ready"),
        status.isTrue("leader"),
        status.getInteger("csn"),
        status.getInteger("tentative_count"));
  }

  public List<Status> fetchStatuses(List<Fleet.Node> nodes) {
    return ParallelTasks.mapAll(nodes, this::fetchStatus);
  }

  /** Returns the highest CSN of the commit nodes that answer, or 0 if none does. */
  public long fetchCommitCsn() {
    return fetchStatuses(fleet.getCommitNodes()).stream().mapToLong(Status::csn).max().orElse(0);
  }

  /** Returns a node's metrics by their bare names, or none if it does not answer. */
  public Map<String, Double> fetchMetrics(Fleet.Node node) {
    Map<String, Double> metrics = new HashMap<>();
    Matcher line =
        METRIC_LINE.matcher(fetchPath(node, "/metrics", STATUS_TIMEOUT_MILLIS).getBodyText());
    while (line.find()) {
      metrics.merge(line.group(1), Double.valueOf(line.group(2)), Double::sum);
    }
    return metrics;
  }

  /** Returns the sum of one metric over {@code nodes}. */
  public long fetchMetricSum(List<Fleet.Node> nodes, String name) {
    return ParallelTasks.mapAll(nodes, this::fetchMetrics).stream()
        .mapToLong(metrics -> metrics.getOrDefault(name, 0.0).longValue())
        .sum();
  }

  HttpReply fetchPath(Fleet.Node node, String path, long timeoutMillis) {
    return endpoints
        .computeIfAbsent(node, _ -> transport.createEndpoint(loop, node.url(), fleet.adminToken()))
        .fetchPath(path, timeoutMillis);
  }
}
