package io.oxbow.bench.torture;

import io.oxbow.api.WriteBody;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.CatalogAdmin;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Clients that use far more than their share: they read no responses, or call a costly procedure.
 */
final class ClientFaults {
  private static final int SLOW_READER_COUNT = 200;

  /** About 15 s of execution in all. */
  private static final int COSTLY_WRITE_COUNT = 600;

  /** Three million evaluator steps, and no effect. */
  private static final Map<String, ?> COSTLY_PROCEDURE =
      Map.of(
          "name", "costly",
          "let", Map.of("days", "utc_days('2027-01-01T00:00:00Z', '2029-09-27T00:00:00Z')"),
          "check", "days.all(a, days.all(b, b != ''))");

  private final LocalCluster cluster;
  private final List<String> sites;
  private final SplittableRandom random;
  private final AtomicLong unreadPageCount = new AtomicLong();
  private long costlyWriteCount;

  /** Costly writes go only to {@code sites}. Slow readers go to any node. */
  ClientFaults(LocalCluster cluster, List<String> sites, SplittableRandom random) {
    this.cluster = cluster;
    this.sites = sites;
    this.random = random;
    new CatalogAdmin(cluster.createAdminClient())
        .commitCalls(
            List.of(
                ProcedureCall.of("register_procedure", Map.of("definition", COSTLY_PROCEDURE))));
  }

  /** Alternates the two faults on the calling thread. */
  void injectFaults(long endMicros) {
    for (int round = 0; WallClock.getMicros() < endMicros; round++) {
      holdUnreadPages(cluster.getNodes().get(random.nextInt(cluster.getNodes().size())));
      if (round % 12 == 1) {
        sendCostlyBatch(sites.get(random.nextInt(sites.size())), "costly-" + round);
      }
    }
  }

  void addFigures(BenchmarkReport report) {
    report.putField("unread_pages", unreadPageCount.get());
    report.putField("costly_writes", costlyWriteCount);
  }

  private void holdUnreadPages(ClusterNode node) {
    ProgressLog.printMessage("slow_readers " + node.name());
    String partition = node.isCommitNode() ? WorkloadShape.getSiteName(0) : node.site();
    HttpRequest request =
        HttpRequest.newBuilder(
                node.url().resolve("/v1/records/" + partition + "?view=committed&limit=10000"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + cluster.issueToken("slow-reader", node.site()))
            .build();
    HttpClient client =
        HttpClient.newBuilder().sslContext(cluster.getHttpClient().sslContext()).build();
    for (int index = 0; index < SLOW_READER_COUNT; index++) {
      var _ =
          client
              .sendAsync(request, HttpResponse.BodyHandlers.ofPublisher())
              .thenAccept(
                  response -> unreadPageCount.addAndGet(response.statusCode() == 200 ? 1 : 0));
    }
    WallClock.sleepSeconds(5);
    client.shutdownNow();
    WallClock.sleepSeconds(5);
  }

  private void sendCostlyBatch(String site, String session) {
    ProgressLog.printMessage("costly_batch " + site);
    List<WriteBody> writes =
        IntStream.rangeClosed(1, COSTLY_WRITE_COUNT)
            .mapToObj(sequence -> ProcedureCall.of("costly", Map.of()).toBody(session, sequence, 0))
            .toList();
    OxbowClient client =
        new OxbowClient(
            cluster
                .createClientOptions(site, cluster.issueToken("costly-client", site))
                .setFailoverTimeout(Duration.ofMinutes(1))
                .setRequestTimeout(Duration.ofMinutes(1)));
    costlyWriteCount += writes.size();
    try {
      client.sendBatch(writes, Duration.ZERO);
    } catch (OxbowException e) {
      ProgressLog.printMessage("costly_batch " + site + " was interrupted: " + e.getMessage());
    }
  }
}
