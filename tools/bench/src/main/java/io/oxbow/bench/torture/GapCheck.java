package io.oxbow.bench.torture;

import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.ProbedStatus;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.Polling;
import io.oxbow.server.RestoreTasks;
import io.oxbow.server.config.NodeConfiguration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Ends a run by destroying the commit group and its witnesses, with one site cut off and one site
 * node down. Each receipt that a site has acknowledged since the backup has a SKU of its own, and
 * must be in effect exactly once. The history is complete by then, and has none of these writes.
 */
final class GapCheck {
  private static final String PARTITION = DepotWriter.POOL_PARTITION;
  private static final String SKU_PREFIX = "gap-";
  private static final int RECEIPTS_PER_SITE = 40;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final SplittableRandom random;
  private int receiptCount;
  private int lostVerdictCount;

  GapCheck(LocalCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  void runCheck(BenchmarkReport report) {
    List<String> sites = cluster.getSiteNames();
    List<ClusterNode> nodes = cluster.getNodes(sites.getLast());
    String cutSite = sites.get(random.nextInt(sites.size() - 1));
    String stoppedNode = nodes.get(random.nextInt(nodes.size())).name();
    ProgressLog.printMessage("gap with %s cut and %s down".formatted(cutSite, stoppedNode));
    Path backup = cluster.getDirectory().resolve("backup-before-gap");
    var _ =
        cluster
            .createAdminClient()
            .runAdminCommand("backup", Map.of("directory", backup.toString()), TIMEOUT);
    sendReceipts(Duration.ofSeconds(10));
    cluster.kill(stoppedNode);
    sendReceipts(Duration.ZERO);
    for (String target : List.of(ClusterNames.HEADQUARTERS, ClusterNames.WITNESSES)) {
      cluster.kill(target);
      cluster.wipe(target);
    }
    cluster.cut(cutSite);
    sendReceipts(Duration.ZERO);
    long startCsn = restoreGroup(backup);
    sendReceipts(Duration.ZERO);
    cluster.heal(cutSite);
    cluster.restart(stoppedNode);
    if (!Polling.waitUntil(
        TIMEOUT,
        () ->
            cluster.getStatus().stream()
                .allMatch(
                    node ->
                        node.ready() && node.csn() >= startCsn && node.tentativeCount() == 0))) {
      throw new LoadException("the fleet has not converged after a gap: " + cluster.getStatus());
    }
    checkStock(report);
  }

  /** Returns the first CSN of the new generation. */
  private long restoreGroup(Path backup) {
    cluster.restart(ClusterNames.WITNESSES);
    ClusterNode founder = cluster.getNodes(ClusterNames.HEADQUARTERS).getFirst();
    try {
      var _ =
          RestoreTasks.restoreGroup(
              NodeConfiguration.read(founder.configurationFile()),
              new GroupRestore.Request(backup, null, /* acceptsGap= */ true, 0, 6000));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LoadException("the restore was interrupted");
    }
    cluster.restart(ClusterNames.HEADQUARTERS);
    // The claim needs a majority of the replica sets, which a small cluster lacks during the cut.
    if (!Polling.waitUntil(Duration.ofSeconds(20), this::isGroupReady)) {
      cluster.heal(cluster.getSiteNames());
    }
    cluster.waitUntilReady(ClusterNames.HEADQUARTERS, TIMEOUT);
    WriteReply verdict =
        new CatalogAdmin(cluster.createAdminClient())
            .commitCall(
                GapConfirmation.PROCEDURE,
                Map.of("wait_seconds", random.nextInt(5), "ignore_catalog_changes", false));
    return Histories.getStartCsn(Histories.getGeneration(Objects.requireNonNull(verdict.csn())));
  }

  private boolean isGroupReady() {
    return cluster.getStatus(ClusterNames.HEADQUARTERS).stream().allMatch(ProbedStatus::ready);
  }

  private void sendReceipts(Duration verdictTimeout) {
    for (String site : cluster.getSiteNames()) {
      OxbowClient scanner =
          new OxbowClient(cluster.createClientOptions(site, cluster.issueToken("gap", site)));
      for (int count = 0; count < RECEIPTS_PER_SITE; count++) {
        String sku = SKU_PREFIX + receiptCount++;
        Map<String, ?> arguments = Map.of("partition", PARTITION, "sku", sku, "quantity", 1);
        WriteReply reply =
            scanner.sendWrite(ProcedureCall.of("receive_stock", arguments), verdictTimeout);
        lostVerdictCount += reply.hasVerdict() ? 1 : 0;
      }
    }
  }

  private void checkStock(BenchmarkReport report) {
    Map<String, Long> quantitiesByKey = new HashMap<>();
    cluster
        .createAdminClient()
        .scanRecords(PARTITION, "stock/" + SKU_PREFIX, View.LATEST)
        .forEach(
            record -> quantitiesByKey.put(record.key(), record.value().path("available").asLong()));
    for (int index = 0; index < receiptCount; index++) {
      long quantity = quantitiesByKey.getOrDefault("stock/" + SKU_PREFIX + index, 0L);
      if (quantity != 1) {
        report.addViolation(
            "after a gap, the receipt of %s%d is in effect %d times"
                .formatted(SKU_PREFIX, index, quantity));
      }
    }
    report.putField("gap", Map.of("receipts", receiptCount, "lost_verdicts", lostVerdictCount));
  }
}
