package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What it costs to bring back a site that is behind the retained log. */
final class CatchUpCostTest extends SessionTestBase {
  private static final long RETENTION_BYTES = 4 << 10;
  private static final long QUOTA_BYTES = 1 << 30;

  private Simulation simulation;
  private long lastSequence;
  private int palletCount;
  private String palletPartition = PARTITION;

  private record Cost(long scannedBytes, long sentBytes, long installedCount) {}

  @Test
  void returnCostsTheSameInTenTimesTheData() {
    startWithPallets(500, QUOTA_BYTES);
    cutSiteUntilTruncation();
    Cost small = measureHeal();
    startWithPallets(5000, QUOTA_BYTES);
    cutSiteUntilTruncation();
    long siteScannedBytes = sumCounts(SITE_NODES, "snapshot_scanned_bytes");
    Cost large = measureHeal();

    assertThat(large.installedCount()).isEqualTo(1);
    assertThat(large.scannedBytes()).isBetween(1L, small.scannedBytes() * 11 / 10);
    assertThat(large.sentBytes()).isBetween(1L, small.sentBytes() * 11 / 10);
    assertThat(sumCounts(SITE_NODES, "snapshot_scanned_bytes")).isEqualTo(siteScannedBytes);
    simulation.runFor(40_000);
    assertThat(measureMemberBytes("retained-changes")).isZero();
  }

  @Test
  void retainedChangesOutlastACrashOfEveryMember() {
    startWithPallets(5000, QUOTA_BYTES);
    cutSiteUntilTruncation();
    SimulatedCluster.COMMIT_NODES.forEach(name -> simulation.getNode(name).crash());
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    simulation.runFor(10_000);
    addPalletsSteadily(10, 10);

    assertThat(measureHeal().scannedBytes()).isBetween(1L, 64L << 10);
  }

  @Test
  void exceededQuotaBoundsTheDiskAndFallsBackOnAScan() {
    long quotaBytes = 16 << 10;
    startWithPallets(5000, quotaBytes);
    isolateNodes(SITE_NODES);
    addPalletsSteadily(60, 40);

    assertThat(measureMemberBytes("retained-changes")).isLessThan(quotaBytes);
    assertThat(measureMemberBytes("feed/chunks")).isLessThan(2 * quotaBytes);
    assertThat(measureHeal().scannedBytes()).isGreaterThan(256 << 10);
  }

  @Test
  void oneSlowTransferSufficesWhileTheLogTurnsOver() {
    startWithPallets(0, QUOTA_BYTES);
    isolateNodes(SITE_NODES);
    addPalletsSteadily(10, 1000);
    long installedCount = sumCounts(List.of(NODE_A), "site_installed_snapshots");
    for (String member : SimulatedCluster.COMMIT_NODES) {
      SITE_NODES.forEach(node -> simulation.getNetwork().setBandwidth(member, node, 16 << 10));
    }
    addPalletsSteadily(10, 100);
    simulation.getNetwork().healAll();
    addPalletsSteadily(40, 100);
    long csn = cluster.findService(COMMIT_NODE).getStatus().csn();
    addPalletsSteadily(2, 100);

    assertThat(cluster.findService(NODE_A).getStatus().csn()).isGreaterThan(csn);
    assertThat(sumCounts(List.of(NODE_A), "site_installed_snapshots"))
        .isEqualTo(installedCount + 1);
  }

  /** Only hq-5 has the log. It follows neither member, so trying the next one takes a snapshot. */
  @ParameterizedTest
  @ValueSource(strings = {"hq-1", "hq-2"})
  void memberWithAShortLogRedirectsToOneThatHasIt(String firstMember) {
    cutSiteAndRebuildItsMembers();
    Cost before = readCost();
    simulation.getNetwork().healAll();
    for (String member : SimulatedCluster.COMMIT_NODES) {
      if (!member.equals(firstMember)) {
        SITE_NODES.forEach(node -> simulation.getNetwork().cut(node, member));
      }
    }
    simulation.runUntil(() -> sumCounts(SITE_NODES, "site_feed_redirects") > 0, 15_000);

    assertThat(measureHeal()).isEqualTo(new Cost(0, 0, 0));
    assertThat(readCost()).isEqualTo(before);
    assertThat(sumCounts(SITE_NODES, "site_feed_redirects")).isPositive();
  }

  @Test
  void siteThatCannotReachTheLongerLogTakesASnapshot() {
    String memberWithLog = cutSiteAndRebuildItsMembers();
    simulation.getNetwork().healAll();
    SITE_NODES.forEach(node -> simulation.getNetwork().cut(node, memberWithLog));
    simulation.runFor(15_000);

    assertSiteHasPallets();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verdictsContinueWhileANewPartitionIsFetched(boolean restartsUplinkNode) {
    palletPartition = SimulatedCluster.OPTIONAL_PARTITION;
    startWithPallets(20_000, QUOTA_BYTES);
    for (String member : SimulatedCluster.COMMIT_NODES) {
      SITE_NODES.forEach(node -> simulation.getNetwork().setBandwidth(member, node, 32 << 10));
    }
    Cost before = readCost();
    long siteScannedBytes = sumCounts(SITE_NODES, "snapshot_scanned_bytes");
    scanner.decideWrite(
        COMMIT_NODE,
        WriteRequest.createCall(
            "topology",
            1,
            "put_site",
            cluster.describeSite("site-001", /* holdsOptionalPartition= */ true, List.of())));

    int verdictCount = 0;
    while (!SITE_NODES.stream().allMatch(this::holdsPalletPartition)) {
      if (restartsUplinkNode && verdictCount == 5) {
        simulation.getNode(NODE_A).kill();
        cluster.startNode(NODE_A);
        simulation.runFor(2000);
      }
      long startMillis = simulation.getNowMillis();
      scanner.decideWrite(NODE_B, createReceipt("live", ++verdictCount, 1));
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(1000);
      assertThat(verdictCount).isLessThan(60);
      addPalletsSteadily(1, 10);
    }

    assertThat(verdictCount).isGreaterThan(10);
    assertSiteHasPallets();
    if (!restartsUplinkNode) {
      assertThat(sumCounts(SITE_NODES, "snapshot_scanned_bytes")).isEqualTo(siteScannedBytes);
    }
    assertThat(readCost().installedCount()).isEqualTo(before.installedCount() + 1);
  }

  private boolean holdsPalletPartition(String node) {
    return ((List<?>) cluster.findService(node).getStatus().details().get("partitions"))
        .contains(palletPartition);
  }

  /** Returns the one member that keeps its log. */
  private String cutSiteAndRebuildItsMembers() {
    startCluster(SettingsRecords.SMALL_CACHE);
    simulation = cluster.getSimulation();
    isolateNodes(SITE_NODES);
    addPalletsSteadily(10, 10);
    simulation.runFor(CommitSettings.DEFAULTS.pipeline().durableMillis() + 10_000);
    for (String name : SimulatedCluster.COMMIT_NODES.subList(0, 4)) {
      simulation.getNode(name).kill();
      simulation.getNode(name).getDisk().delete("feed");
      cluster.startNode(name);
      simulation.runUntil(() -> cluster.isReady(name), ScriptedScanner.TIMEOUT_MILLIS);
    }
    simulation.runFor(2000);
    return SimulatedCluster.COMMIT_NODES.getLast();
  }

  private void startWithPallets(int count, long quotaBytes) {
    SnapshotSettings snapshot = SnapshotSettings.DEFAULTS.withChunkBytes(4 << 10);
    LogSettings log = new LogSettings(RETENTION_BYTES, Long.MAX_VALUE, quotaBytes);
    cluster =
        ScriptedScanner.startCluster(
            SettingsRecords.replaceComponents(SiteSettings.DEFAULTS, Map.of("snapshot", snapshot)),
            SettingsRecords.replaceComponents(
                SettingsRecords.SMALL_CACHE, Map.of("log", log, "snapshot", snapshot)));
    scanner = new ScriptedScanner(cluster);
    simulation = cluster.getSimulation();
    lastSequence = 0;
    palletCount = 0;
    addPalletsSteadily(count / 500, 500);
    // The flush units of the load expire only once later ones exceed the retention.
    addPalletsSteadily(20, 10);
  }

  private void cutSiteUntilTruncation() {
    isolateNodes(SITE_NODES);
    addPalletsSteadily(20, 10);
    assertThat((Long) cluster.findService(COMMIT_NODE).getStatus().details().get("log_start_csn"))
        .isGreaterThan(cluster.findService(NODE_A).getStatus().csn());
  }

  private void addPalletsSteadily(int seconds, int palletsPerSecond) {
    for (int second = 0; second < seconds; second++) {
      WriteRequest[] requests = new WriteRequest[palletsPerSecond];
      for (int index = 0; index < requests.length; index++, palletCount++) {
        requests[index] =
            WriteRequest.createCall(
                "s",
                ++lastSequence,
                "create_pallet",
                Map.of(
                    "partition",
                    palletPartition,
                    "pallet_id",
                    "p" + palletCount,
                    "location",
                    createLocation(palletCount)));
      }
      assertThat(scanner.submitWrites(COMMIT_NODE, 0, requests))
          .allMatch(WriteStatus.class::isInstance);
      simulation.runFor(1000);
    }
  }

  private static String createLocation(int palletIndex) {
    SplittableRandom random = new SplittableRandom(palletIndex);
    return Long.toHexString(random.nextLong()) + Long.toHexString(random.nextLong());
  }

  private Cost measureHeal() {
    Cost before = readCost();
    healNetwork();
    assertSiteHasPallets();
    Cost after = readCost();
    return new Cost(
        after.scannedBytes() - before.scannedBytes(),
        after.sentBytes() - before.sentBytes(),
        after.installedCount() - before.installedCount());
  }

  private void assertSiteHasPallets() {
    for (int index = 0; index < palletCount; index++) {
      assertThat(scanner.readRecord(NODE_A, palletPartition, "pallet/p" + index))
          .containsEntry("location", createLocation(index));
    }
  }

  private Cost readCost() {
    return new Cost(
        sumCounts(SimulatedCluster.COMMIT_NODES, "snapshot_scanned_bytes"),
        sumCounts(SimulatedCluster.COMMIT_NODES, "snapshot_sent_bytes"),
        sumCounts(List.of(NODE_A), "site_installed_snapshots"));
  }

  private long sumCounts(List<String> nodes, String counter) {
    return nodes.stream()
        .mapToLong(name -> simulation.getNode(name).getMetrics().getCount(counter))
        .sum();
  }

  /** Returns the most bytes that any member has under {@code pathPrefix}. */
  private long measureMemberBytes(String pathPrefix) {
    return SimulatedCluster.COMMIT_NODES.stream()
        .mapToLong(name -> simulation.getNode(name).getDisk().getUsedBytes(pathPrefix))
        .max()
        .orElseThrow();
  }
}
