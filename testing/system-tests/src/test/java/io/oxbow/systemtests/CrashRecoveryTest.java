package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.WriteReply;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The writers have no outbox and never resend an acknowledged write, which would hide its loss. */
@Timeout(600)
class CrashRecoveryTest {
  private static final String SITE = "site-001";
  private static final Freight FREIGHT = new Freight("region-01");
  private static final int WRITER_COUNT = 4;
  private static final int WRITES_PER_PHASE = 200;

  private static LocalCluster cluster;

  private record WriteId(String session, long sequence) {}

  private final Map<WriteId, WriteReply> acknowledgements = new ConcurrentHashMap<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> writers = new ArrayList<>();
  private volatile boolean stopping;

  /** The tests share the cluster, so each has its own stock record and sessions. */
  private String sku;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestClusters.startCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void chooseSku(TestInfo test) {
    sku = test.getTestMethod().orElseThrow().getName();
  }

  @AfterEach
  void interruptWriters() {
    executor.shutdownNow();
  }

  @Test
  void killingEveryNodeOfDisconnectedSiteLosesNoWrite() throws Exception {
    cluster.cut(SITE);
    startWriters(Duration.ZERO);
    waitForMoreWrites();
    cluster.restart(SITE);
    waitForMoreWrites();
    cluster.kill(SITE);
    cluster.wipe(SITE + "-a");
    cluster.restart(SITE);
    waitForMoreWrites();
    stopWriters();
    assertThat(acknowledgements.values()).noneMatch(WriteReply::hasVerdict);
    cluster.heal(SITE);
    checkVerdictsAndStock();
  }

  @Test
  void killingCommitLeaderChangesNoVerdict() throws Exception {
    startWriters(Duration.ofSeconds(30));
    for (int round = 0; round < 2; round++) {
      waitForMoreWrites();
      ClusterNode leader = cluster.waitForLeader(TIMEOUT);
      cluster.kill(leader.name());
      waitForMoreWrites();
      cluster.restart(leader.name());
      cluster.waitUntilReady("hq", TIMEOUT);
    }
    stopWriters();
    assertThat(acknowledgements.values()).anyMatch(WriteReply::hasVerdict);
    checkVerdictsAndStock();
  }

  private void startWriters(Duration verdictWait) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      String session = sku + "-" + index;
      writers.add(executor.submit(() -> writeUntilStopped(session, verdictWait)));
    }
  }

  /** Reservations outrun receipts, so that the verdicts depend on the order. */
  private void writeUntilStopped(String session, Duration verdictWait) {
    OxbowClient client = TestClusters.createScannerClient(cluster, SITE);
    for (long sequence = 1; !stopping; sequence++) {
      ProcedureCall call =
          sequence % 2 == 1
              ? FREIGHT.receiveStock(sku, 2)
              : FREIGHT.reserveStock(sku, session + "-" + sequence, 3);
      acknowledgements.put(
          new WriteId(session, sequence),
          client.sendWrite(call.toBody(session, sequence, 0), verdictWait));
    }
  }

  private void waitForMoreWrites() throws Exception {
    int expectedCount = acknowledgements.size() + WRITES_PER_PHASE;
    waitUntil(
        "writes are acknowledged",
        () ->
            acknowledgements.size() >= expectedCount || writers.stream().anyMatch(Future::isDone));
    for (Future<?> writer : writers) {
      if (writer.isDone()) {
        writer.get();
      }
    }
  }

  private void stopWriters() throws Exception {
    stopping = true;
    for (Future<?> writer : writers) {
      writer.get();
    }
  }

  private void checkVerdictsAndStock() {
    OxbowClient client = TestClusters.createScannerClient(cluster, SITE);
    Set<Long> csns = new HashSet<>();
    long available = 0;
    long additionCount = 0;
    for (Map.Entry<WriteId, WriteReply> entry : acknowledgements.entrySet()) {
      WriteId id = entry.getKey();
      WriteReply verdict =
          client.getWrite(id.session(), id.sequence(), Duration.ofSeconds(60)).orElseThrow();
      assertThat(verdict.hasVerdict()).as("%s has a verdict", id).isTrue();
      assertThat(csns.add(verdict.csn())).as("%s has a CSN of its own", id).isTrue();
      if (entry.getValue().hasVerdict()) {
        assertThat(verdict)
            .usingRecursiveComparison()
            .ignoringFields("durability")
            .isEqualTo(entry.getValue());
      }
      if (verdict.status() == WriteReply.Status.COMMITTED) {
        available += id.sequence() % 2 == 1 ? 2 : -3;
        additionCount += id.sequence() % 2;
      } else {
        assertThat(verdict.reason().code()).isEqualTo("insufficient_stock");
      }
    }
    long lastCsn = csns.stream().mapToLong(Long::longValue).max().orElseThrow();
    waitUntil(
        "all nodes catch up",
        () -> cluster.getStatus().stream().allMatch(node -> node.ready() && node.csn() >= lastCsn));
    for (ClusterNode node : cluster.getNodes()) {
      OxbowClient admin =
          new OxbowClient(cluster.createClientOptions(node.name(), cluster.getAdminToken()));
      assertThat(admin.getRecord("region-01", "stock/" + sku, View.COMMITTED).orElseThrow().value())
          .as(node.name())
          .hasToString(
              "{\"addition_count\":%d,\"available\":%d}".formatted(additionCount, available));
    }
  }
}
