package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.WriteBody;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * All five commit disks are destroyed under load, while one site is cut and a node of another is
 * down. The scanners have no outbox and never repeat an acknowledged write, so only the sites can
 * bring one back. They compete for one stock, so the order decides their verdicts.
 */
@Timeout(900)
class SiteRecoveryTest {
  private static final String CUT_SITE = "site-002";
  private static final String STOPPED_NODE = "site-001-a";
  private static final int BATCH_WRITES = Integer.getInteger("oxbow.batchWrites", 10);
  private static final int BATCHES_PER_PHASE = Integer.getInteger("oxbow.phaseBatches", 40);

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Scanner> scanners = new ArrayList<>();
  private volatile boolean isStopping;
  private LocalCluster cluster;

  /** Each odd write receives 2 units, and each even one tries to reserve 3. */
  private final class Scanner {
    final String site;
    final String token;
    final AtomicLong acknowledgedCount = new AtomicLong();
    final Future<?> task;

    Scanner(String site) {
      this.site = site;
      token = cluster.issueToken("scanner", site);
      task = executor.submit(this::writeUntilStopped);
    }

    private Void writeUntilStopped() throws InterruptedException {
      Freight freight = new Freight("global");
      OxbowClient client =
          new OxbowClient(cluster.createClientOptions(site, token).setRequestTimeout(TIMEOUT));
      while (!isStopping) {
        List<WriteBody> batch = new ArrayList<>();
        for (long sequence = acknowledgedCount.get() + 1; batch.size() < BATCH_WRITES; sequence++) {
          ProcedureCall call =
              sequence % 2 == 1
                  ? freight.receiveStock("A", 2)
                  : freight.reserveStock("A", site + "-" + sequence, 3);
          batch.add(call.toBody(site, sequence, 0));
        }
        acknowledgedCount.addAndGet(
            client.sendBatch(batch, Duration.ZERO).results().stream()
                .takeWhile(result -> result.write() != null)
                .count());
        Thread.sleep(20);
      }
      return null;
    }
  }

  @AfterEach
  void stopCluster() {
    executor.shutdownNow();
    cluster.close();
  }

  @Test
  void everyAcknowledgedWriteTakesEffectOnceAndEveryChangedVerdictIsListed(@TempDir Path directory)
      throws Exception {
    cluster =
        LocalCluster.start(
            TestClusters.createOptions(directory.resolve("cluster"), 3)
                .setWitnesses(false)
                .putSetting("log.retention_bytes", "262144"));
    cluster.getSiteNames().forEach(site -> scanners.add(new Scanner(site)));
    waitForWrites();
    Path backup = directory.resolve("backup");
    runForJson("admin backup %s --node hq-2 --dir %s", backup, cluster.getDirectory());
    waitForWrites();
    cluster.kill(STOPPED_NODE);
    cluster.cut(CUT_SITE);
    waitForWrites();
    Map<String, JsonNode> oldVerdicts = new HashMap<>();
    // Nobody can compare a verdict that had not reached its site.
    readLog(
        oldVerdicts,
        cluster.getStatus().stream()
                .collect(
                    Collectors.toMap(node -> node.node().site(), node -> node.csn(), Math::max))
            ::get);
    cluster.kill("hq");
    cluster.wipe("hq");

    runForJson(
        "admin restore %s --accept-gap --topology %s --data %s --node hq-1",
        backup, cluster.getTopologyFile(), cluster.getDirectory());
    cluster.restart("hq");
    cluster.waitUntilReady("hq", TIMEOUT);
    JsonNode firstReport =
        runForJson("admin confirm-gap --wait-seconds 5 --dir %s", cluster.getDirectory());
    assertThat(firstReport.path("missing_nodes").toString()).contains(STOPPED_NODE, CUT_SITE);
    assertThat(firstReport.path("lost_csns")).isNotEmpty();
    waitForWrites();
    cluster.heal(CUT_SITE);
    cluster.restart(STOPPED_NODE);
    waitUntil(
        "all nodes follow",
        () -> cluster.getStatus().stream().allMatch(node -> node.csn() > 1L << 45));
    waitForWrites();
    isStopping = true;
    for (Scanner scanner : scanners) {
      scanner.task.get();
    }
    waitUntil(
        "all writes commit",
        () -> cluster.getStatus().stream().allMatch(node -> node.tentativeCount() == 0));

    JsonNode report = runForJson("admin gap-report --dir %s", cluster.getDirectory());
    assertThat(report.path("missing_nodes")).isEmpty();
    assertThat(report.path("incomplete_nodes")).isEmpty();
    checkVerdicts(oldVerdicts, report);
  }

  private void checkVerdicts(Map<String, JsonNode> oldVerdicts, JsonNode report) {
    Map<String, JsonNode> verdicts = new HashMap<>();
    readLog(verdicts, _ -> Long.MAX_VALUE);
    long expectedStock = 0;
    for (Scanner scanner : scanners) {
      for (long sequence = 1; sequence <= scanner.acknowledgedCount.get(); sequence++) {
        JsonNode verdict = verdicts.get(scanner.site + "#" + sequence);
        assertThat(verdict).as("write %d of %s", sequence, scanner.site).isNotNull();
        expectedStock += sequence % 2 == 1 ? 2 : verdict.has("reason") ? 0 : -3;
      }
    }
    assertThat(
            cluster
                .createAdminClient()
                .getRecord("global", "stock/A", View.LATEST)
                .orElseThrow()
                .value()
                .path("available")
                .asLong())
        .isEqualTo(expectedStock);
    Set<String> listedIds =
        report
            .path("writes")
            .valueStream()
            .map(SiteRecoveryTest::formatId)
            .collect(Collectors.toSet());
    List<String> changedIds =
        oldVerdicts.keySet().stream()
            .filter(id -> !oldVerdicts.get(id).equals(verdicts.get(id)))
            .toList();
    assertThat(changedIds).isNotEmpty();
    assertThat(listedIds.containsAll(changedIds)).as("all of %s are listed", changedIds).isTrue();
    assertThat(report.path("lost_writes").asLong()).isZero();
  }

  /** Adds the outcome and detail of each scanner's write in the log, where none may occur twice. */
  private void readLog(Map<String, JsonNode> verdicts, Function<String, Long> getMaxCsnOfSite) {
    OxbowClient client = cluster.createAdminClient();
    long endCsn = client.getRecord("global", "stock/A", View.LATEST).orElseThrow().csn();
    for (long csn = 0; csn < endCsn; ) {
      LogReply page = client.getLog(csn, LogFilter.ALL, 1000, Duration.ofSeconds(1));
      for (JsonNode write : ApiJson.MAPPER.<JsonNode>valueToTree(page.writes())) {
        if (write.path("principal").asText().equals("scanner")
            && write.path("csn").asLong() <= getMaxCsnOfSite.apply(write.path("site").asText())) {
          String id = formatId(write);
          assertThat(verdicts.put(id, ((ObjectNode) write).retain("outcome", "result", "reason")))
              .as(id)
              .isNull();
        }
      }
      csn = page.next();
    }
  }

  private static String formatId(JsonNode write) {
    return write.path("session").asText() + "#" + write.path("sequence").asLong();
  }

  private void waitForWrites() throws Exception {
    List<Long> startCounts =
        scanners.stream().map(scanner -> scanner.acknowledgedCount.get()).toList();
    for (int index = 0; index < scanners.size(); index++) {
      Scanner scanner = scanners.get(index);
      long expectedCount = startCounts.get(index) + (long) BATCHES_PER_PHASE * BATCH_WRITES;
      waitUntil(
          "writes at " + scanner.site,
          () -> scanner.acknowledgedCount.get() >= expectedCount || scanner.task.isDone());
      if (scanner.task.isDone()) {
        scanner.task.get();
      }
    }
  }
}
