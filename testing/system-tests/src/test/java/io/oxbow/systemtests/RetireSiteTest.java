package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class RetireSiteTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @TempDir private Path directory;

  @Test
  void siteIsRetiredAlthoughItsExceptionsAreNotCountedInTime() throws IOException {
    Path cluster = directory.resolve("cluster");
    runForJson(
        "cluster start --dir %s --sites 1 --base-port 0 --jvm-option hq=%s --jvm-option sites=%s",
        cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try {
      JsonNode status = runForJson("cluster status --dir %s", cluster);
      URI member = URI.create(status.at("/nodes/0/url").asText());
      proxy.createContext("/", exchange -> forwardRequest(exchange, member));
      // As for a list that takes longer to read than the command's timeout.
      proxy.createContext("/v1/exceptions", _ -> {});
      proxy.start();
      Path token =
          Files.writeString(directory.resolve("token"), status.at("/admin_token").asText());

      JsonNode result =
          runForJson(
              "admin retire-site site-001 --discard-tentative-writes --url %s --token-file %s",
              "http://127.0.0.1:" + proxy.getAddress().getPort(), token);

      assertThat(result.toString()).isEqualTo("{\"retired\":\"site-001\"}");
      assertThat(runForError("admin retire-site site-001 --dir %s", cluster))
          .contains("not registered");

      runForJson(
          "write put_site site=empty subscriptions=[] writable_partitions=[] --dir %s", cluster);
      result = runForJson("admin retire-site empty --discard-tentative-writes --dir %s", cluster);
      assertThat(result.path("open_exceptions").asText()).isEqualTo("0");
    } finally {
      proxy.stop(0);
      runForJson("cluster stop --dir %s", cluster);
    }
  }

  @Test
  void removedNodeOfAPeerSiteBlocksTheRetirementBeforeAnyChange() throws IOException {
    Path cluster = directory.resolve("cluster");
    runForJson(
        "cluster start --dir %s --sites 2 --peers site-001,site-002 --base-port 0 --jvm-option hq=%s --jvm-option sites=%s",
        cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    try {
      JsonNode topology = ApiJson.MAPPER.readTree(cluster.resolve("topology.json").toFile());
      topology
          .withArrayProperty("nodes")
          .removeIf(node -> node.path("name").asText().equals("site-001-c"));
      Path topologyFile =
          Files.writeString(directory.resolve("topology.json"), topology.toString());
      String options =
          "--topology %s --token-file %s".formatted(topologyFile, cluster.resolve("admin.token"));
      runForJson("admin apply-topology " + options);

      assertThat(runForError("admin retire-site site-002 " + options))
          .contains("site-001-c was removed");
      runForJson(
          "write receive_stock partition=site-002 sku=A quantity=1 --node site-002-a --dir %s",
          cluster);

      runForJson("admin revoke --principal node:site-001-c --force " + options);
      runForJson("admin retire-site site-002 " + options);
    } finally {
      runForJson("cluster stop --dir %s", cluster);
    }
  }

  /** Each expiry requests further rounds, so the replica set always has a pending seal. */
  @Test
  void expiriesOfAPeerSiteDoNotBlockTheRetirement() {
    Path cluster = directory.resolve("cluster");
    runForJson(
        "cluster start --dir %s --sites 2 --peers site-001,site-002 --base-port 0 --jvm-option hq=%s --jvm-option sites=%s",
        cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    try (ScheduledExecutorService scanner = Executors.newSingleThreadScheduledExecutor()) {
      String options = " --node site-001-a --dir " + cluster;
      runForJson("write receive_stock partition=global sku=A quantity=1000000" + options);
      ScheduledFuture<?> reservations =
          scanner.scheduleWithFixedDelay(
              () ->
                  runForJson(
                      "write reserve_stock partition=global sku=A quantity=1 reservation_id=%s expires_at=%s"
                          + options,
                      UUID.randomUUID(),
                      Instant.now().plusSeconds(2)),
              0,
              100,
              TimeUnit.MILLISECONDS);
      waitUntil(
          "an expiry awaits a seal",
          () ->
              runForJson("admin status --node hq-1 --dir %s", cluster)
                  .findPath("has_scheduled_calls")
                  .asBoolean());

      JsonNode result = runForJson("admin retire-site site-002 --dir %s", cluster);

      assertThat(result.path("retired").asText()).isEqualTo("site-002");
      assertThat(reservations.state()).isEqualTo(Future.State.RUNNING);
    } finally {
      runForJson("cluster stop --dir %s", cluster);
    }
  }

  /** A stub answers for site-001-a. A seal's marker is pending in each status but its second. */
  @Test
  void markerAfterTheDrainDoesNotBlockTheRetirement() throws IOException {
    Path cluster = directory.resolve("cluster");
    runForJson(
        "cluster start --dir %s --sites 1 --base-port 0 --jvm-option hq=%s --jvm-option sites=%s",
        cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    HttpServer stub =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try {
      AtomicInteger requestCount = new AtomicInteger();
      stub.createContext(
          "/v1/status",
          exchange -> sendStatus(exchange, requestCount.incrementAndGet() == 2 ? 0 : 1));
      stub.start();
      JsonNode topology = ApiJson.MAPPER.readTree(cluster.resolve("topology.json").toFile());
      for (JsonNode node : topology.path("nodes")) {
        if (node.path("name").asText().equals("site-001-a")) {
          ((ObjectNode) node).put("http_port", stub.getAddress().getPort());
        }
      }
      Path topologyFile =
          Files.writeString(directory.resolve("topology.json"), topology.toString());

      JsonNode result =
          runForJson(
              "admin retire-site site-001 --topology %s --token-file %s",
              topologyFile, cluster.resolve("admin.token"));

      assertThat(result.path("retired").asText()).isEqualTo("site-001");
      assertThat(requestCount).hasValueGreaterThanOrEqualTo(2);
    } finally {
      stub.stop(0);
      runForJson("cluster stop --dir %s", cluster);
    }
  }

  private static void sendStatus(HttpExchange exchange, int tentativeCount) throws IOException {
    byte[] body =
        ApiJson.MAPPER.writeValueAsBytes(
            Map.of("ready", true, "details", Map.of("site_tentative_count", tentativeCount)));
    exchange.getResponseHeaders().add("Content-Type", "application/json");
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private void forwardRequest(HttpExchange exchange, URI member) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(member.resolve(exchange.getRequestURI()))
            .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
            .header("Content-Type", "application/json")
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    HttpResponse<byte[]> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    exchange.getResponseHeaders().putAll(response.headers().map());
    exchange.sendResponseHeaders(response.statusCode(), response.body().length);
    exchange.getResponseBody().write(response.body());
    exchange.close();
  }
}
