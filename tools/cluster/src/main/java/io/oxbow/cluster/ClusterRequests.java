package io.oxbow.cluster;

import com.fasterxml.jackson.core.type.TypeReference;
import io.oxbow.api.ApiJson;
import io.oxbow.api.StatusReply;
import io.oxbow.cluster.proxy.ConditionChange;
import io.oxbow.cluster.proxy.ControlEndpoint;
import io.oxbow.cluster.proxy.UplinkTraffic;
import io.oxbow.fleet.ClusterException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The launcher's HTTP requests to the nodes and to the proxy. Thread-safe. */
final class ClusterRequests {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(30);

  private final HttpClient httpClient;
  private final String adminToken;
  private final URI controlUrl;

  ClusterRequests(HttpClient httpClient, String adminToken, int controlPort) {
    this.httpClient = httpClient;
    this.adminToken = adminToken;
    this.controlUrl = URI.create("http://" + LocalTopology.HOST + ":" + controlPort);
  }

  /** Never fails: a node that does not answer is not ready. */
  CompletableFuture<ProbedStatus> fetchStatus(ClusterNode node, @Nullable Long pid) {
    ProbedStatus silent = new ProbedStatus(node, pid, false, false, 0, 0);
    if (pid == null) {
      return CompletableFuture.completedFuture(silent);
    }
    HttpRequest request =
        createRequest(node.url().resolve("/v1/status"), STATUS_TIMEOUT)
            .header("Authorization", "Bearer " + adminToken)
            .build();
    return httpClient
        .sendAsync(request, BodyHandlers.ofString())
        .thenApply(
            response -> {
              StatusReply reply = parseReply(response, new TypeReference<StatusReply>() {});
              return new ProbedStatus(
                  node, pid, reply.ready(), reply.leader(), reply.csn(), reply.tentativeCount());
            })
        .exceptionally(_ -> silent);
  }

  void changeConditions(ConditionChange change) {
    String body = ApiJson.MAPPER.valueToTree(change).toString();
    callProxy(
        createRequest(controlUrl.resolve(ControlEndpoint.CONDITIONS_PATH), CONTROL_TIMEOUT)
            .PUT(BodyPublishers.ofString(body)),
        new TypeReference<Object>() {});
  }

  Map<String, UplinkTraffic> fetchUplinkTraffic() {
    return callProxy(
        createRequest(controlUrl.resolve(ControlEndpoint.TRAFFIC_PATH), CONTROL_TIMEOUT),
        new TypeReference<Map<String, UplinkTraffic>>() {});
  }

  private <T> T callProxy(HttpRequest.Builder request, TypeReference<T> replyType) {
    try {
      return parseReply(httpClient.send(request.build(), BodyHandlers.ofString()), replyType);
    } catch (IOException e) {
      throw new ClusterException("the link proxy at " + controlUrl + " did not answer: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted while waiting for the link proxy", e);
    }
  }

  private static HttpRequest.Builder createRequest(URI url, Duration timeout) {
    return HttpRequest.newBuilder(url).version(HttpClient.Version.HTTP_1_1).timeout(timeout);
  }

  private static <T> T parseReply(HttpResponse<String> response, TypeReference<T> replyType) {
    try {
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("HTTP " + response.statusCode() + " " + response.body());
      }
      return ApiJson.MAPPER.readValue(response.body(), replyType);
    } catch (IOException e) {
      throw new ClusterException(response.uri() + " answered " + e.getMessage(), e);
    }
  }
}
