package io.oxbow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ApiJson;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures a node's memory, and what another client gets, while one client holds its resources. */
class HttpBudgetBenchmark {
  private static final String SITE = "site-001";
  private static final int PAGE_COUNT = Integer.getInteger("oxbow.pageCount", 1300);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

  private final List<Socket> sockets = new ArrayList<>();
  private LocalCluster cluster;

  @Test
  void measureBudgets(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.start(
            new ClusterOptions(directory, 1)
                .setBasePort(ClusterOptions.ANY_BASE_PORT)
                .useGrowingHeaps());
    try (var _ = cluster) {
      ClusterNode siteNode = cluster.getNodes(SITE).getFirst();
      ClusterNode member = cluster.getNodes("hq-1").getFirst();
      putRecords(siteNode);
      String headers = " HTTP/1.1\r\nAuthorization: Bearer " + cluster.getAdminToken() + "\r\n\r\n";
      String scan = "/v1/records/" + SITE;
      String changes = "/v1/changes?after=0&limit=10000&wait_ms=1000&partition=" + SITE;
      String unfinished =
          "POST /v1/writes/batch HTTP/1.1\r\nContent-Length: 4194304\r\n\r\n"
              + " ".repeat(4_194_303);
      Object batch = Map.of("writes", Collections.nCopies(1000, Map.of("procedure", "noop")));

      measureLoad("unfinished bodies", siteNode, 8, unfinished, "/v1/writes/batch", batch);
      measureLoad("idle connections", siteNode, 10_000, "", "/health/ready", null);
      measureLoad("unread scan pages", siteNode, PAGE_COUNT, "GET " + scan + headers, scan, null);
      measureLoad(
          "unread change pages", member, PAGE_COUNT, "GET " + changes + headers, changes, null);
    }
  }

  private void putRecords(ClusterNode node) throws InterruptedException {
    for (int writeIndex = 0; writeIndex < 10; writeIndex++) {
      Map<String, Object> records = new HashMap<>();
      while (records.size() < 100) {
        records.put(writeIndex + "/" + records.size(), Map.of("text", "x".repeat(4000)));
      }
      Object write =
          Map.of("procedure", "put_records", "args", Map.of("partition", SITE, "records", records));
      assertThat(sendRequest(node, cluster.getAdminToken(), "/v1/writes?wait_ms=10000", write))
          .isEqualTo("HTTP 201");
    }
  }

  private void measureLoad(
      String name, ClusterNode node, int socketCount, String text, String target, Object body)
      throws IOException, InterruptedException {
    long initialMebibytes = readResidentMebibytes(node);
    while (sockets.size() < socketCount) {
      sockets.add(new Socket(node.url().getHost(), node.url().getPort()));
      sockets.getLast().getOutputStream().write(text.getBytes(UTF_8));
    }
    Thread.sleep(SETTLE_TIME);
    String token = cluster.issueToken("other", node.site());
    long startNanos = System.nanoTime();
    String answer = sendRequest(node, token, target, body);
    System.out.printf(
        "%,d %s: resident memory %d MiB, then %d MiB; another client got %s in %d ms%n",
        socketCount,
        name,
        initialMebibytes,
        readResidentMebibytes(node),
        answer,
        (System.nanoTime() - startNanos) / 1_000_000);
    while (!sockets.isEmpty()) {
      // A reset leaves no local port in TIME_WAIT.
      sockets.getLast().setSoLinger(true, 0);
      sockets.removeLast().close();
    }
    Thread.sleep(SETTLE_TIME);
  }

  /** Uses a new connection, and returns the status or the exception. */
  private static String sendRequest(ClusterNode node, String token, String target, Object body)
      throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.url().resolve(target))
            .header("Authorization", "Bearer " + token)
            .timeout(Commands.TIMEOUT);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      if (body != null) {
        request.POST(
            HttpRequest.BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body)));
      }
      return "HTTP "
          + http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Needs Linux. Returns 0 if the node has exited. */
  private long readResidentMebibytes(ClusterNode node) throws IOException {
    Long pid = cluster.getProcessIds().get(node.name());
    if (pid == null) {
      return 0;
    }
    String status = Files.readString(Path.of("/proc", pid.toString(), "status"));
    return Long.parseLong(status.replaceFirst("(?s).*VmRSS:\\s*(\\d+) kB.*", "$1")) >> 10;
  }
}
