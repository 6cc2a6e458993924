package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nine links between two peer sites share their uplinks, so data must use only one. */
final class PeerSiteTrafficTest {
  private static final String FIRST_SITE = "site-002";
  private static final String SECOND_SITE = "site-003";
  private static final List<String> FIRST_NODES = SimulatedCluster.getNodeNames(FIRST_SITE);
  private static final List<String> SECOND_NODES = SimulatedCluster.getNodeNames(SECOND_SITE);
  private static final List<String> ALL_NODES =
      Stream.concat(FIRST_NODES.stream(), SECOND_NODES.stream()).toList();
  private static final long LINK_BYTES_PER_SECOND = 5_000_000 / 8;
  private static final int WRITE_COUNT = 60;
  private static final int RECORDS_PER_WRITE = 100;
  private static final int RECORD_ENTROPY_BYTES = 750;
  private static final double BACKLOG_BYTES =
      (double) WRITE_COUNT * RECORDS_PER_WRITE * RECORD_ENTROPY_BYTES;

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SiteSettings.DEFAULTS,
          RecoveryCluster.COMMIT_SETTINGS,
          /* hasPeerSites= */ true,
          FIRST_SITE,
          SECOND_SITE);
  private final SimulatedNetwork network = fleet.simulation.getNetwork();

  @BeforeEach
  void startSites() {
    fleet.startNodes(ALL_NODES);
    fleet.simulation.runFor(2000);
    throttleLinks(FIRST_NODES, SECOND_NODES, LINK_BYTES_PER_SECOND);
  }

  @Test
  void backlogsAndTheirCommitsCrossAtMostOnce() {
    throttleLinks(ALL_NODES, COMMIT_NODES, LINK_BYTES_PER_SECOND);
    acceptBacklogs();

    network.healAll();
    waitForTentativeCount(ALL_NODES, 0);

    // A site may send its own backlog and the commits of both.
    assertThat(countBytes(FIRST_NODES, SECOND_NODES) / BACKLOG_BYTES).isLessThan(3 * 1.3);
    assertThat(countBytes(SECOND_NODES, FIRST_NODES) / BACKLOG_BYTES).isLessThan(3 * 1.3);
  }

  @Test
  void siteWithSlowUplinkGetsCommitsFromItsPeerSite() {
    throttleLinks(SECOND_NODES, COMMIT_NODES, 10_000);

    commitRecords(SimulatedCluster.SHARED_PARTITION);

    waitForCommits(SECOND_NODES);
  }

  @Test
  void siteWithoutUplinkAvoidsItsOneSlowNode() {
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    throttleLinks(FIRST_NODES, SECOND_NODES.subList(0, 1), 8_000);
    commitRecords(SimulatedCluster.SHARED_PARTITION);
    long csn = fleet.getStatus("hq-1").csn();

    // The other nodes' links carry these commits in under 10 s.
    fleet.simulation.runFor(60_000);

    assertThat(fleet.getStatus(SECOND_NODES.getLast()).csn()).isGreaterThanOrEqualTo(csn);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0"})
  void backlogsAvoidOneSlowNodeAtEachSite(int firstIndex, int secondIndex) {
    acceptBacklogs();
    throttleLinks(List.of(FIRST_NODES.get(firstIndex)), SECOND_NODES, 8_000);
    throttleLinks(FIRST_NODES, List.of(SECOND_NODES.get(secondIndex)), 8_000);

    healLinks(FIRST_NODES, SECOND_NODES);
    fleet.simulation.runFor(60_000);

    assertThat(ALL_NODES)
        .allMatch(node -> fleet.getStatus(node).tentativeCount() == 2 * WRITE_COUNT);
  }

  @Test
  void timeoutDoesNotGrowIfEachMoveReachesAFastLink() {
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    fleet.simulation.runFor(5000);

    for (int round = 0; round < 4; round++) {
      throttleLinks(FIRST_NODES, SECOND_NODES, LINK_BYTES_PER_SECOND);
      throttleLinks(FIRST_NODES, List.of(SECOND_NODES.get(round % 3)), 8_000);
      assertThat(measureCommitMillis("round-" + round)).as("round %d", round).isLessThan(20_000);
    }

    assertThat(fleet.simulation.getCounterTotal("site_slow_link_moves")).isGreaterThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takeoverDoesNotUseTheTimeoutOfOldMoves(boolean isRestarted) {
    acceptBacklogs();
    throttleLinks(FIRST_NODES, SECOND_NODES, 8_000);
    healLinks(FIRST_NODES, SECOND_NODES);
    fleet.simulation.runFor(45_000);
    throttleLinks(FIRST_NODES, SECOND_NODES, LINK_BYTES_PER_SECOND);
    FIRST_NODES.forEach(node -> SECOND_NODES.forEach(other -> network.resetLinks(node, other)));
    healLinks(FIRST_NODES, COMMIT_NODES);
    fleet.simulation.runFor(400_000);
    if (isRestarted) {
      for (String node : ALL_NODES) {
        fleet.killNodes(List.of(node));
        fleet.startNodes(List.of(node));
      }
    }

    // After two moves, the third nodes carry the data, and the first ones are next.
    fleet.killNodes(List.of(FIRST_NODES.getLast(), SECOND_NODES.getLast()));
    throttleLinks(FIRST_NODES, SECOND_NODES.subList(0, 1), 8_000);

    assertThat(measureCommitMillis("takeover")).isLessThan(60_000);
  }

  /** Returns how long a megabyte of writes at the second site takes to commit. */
  private long measureCommitMillis(String session) {
    long startMillis = fleet.simulation.getNowMillis();
    String node = SECOND_NODES.get(1);
    for (int sequence = 1; sequence <= 15; sequence++) {
      fleet.submitWrite(node, createPut(SimulatedCluster.SHARED_PARTITION, session, sequence), 0);
    }
    while (fleet.getStatus(node).tentativeCount() > 0
        && fleet.simulation.getNowMillis() - startMillis < 200_000) {
      fleet.simulation.runFor(100);
    }
    return fleet.simulation.getNowMillis() - startMillis;
  }

  @Test
  void snapshotAvoidsASlowNode() {
    commitRecords(SimulatedCluster.OPTIONAL_PARTITION);
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    throttleLinks(FIRST_NODES, SECOND_NODES.subList(0, 1), 8_000);

    fleet.administrator.putSite(FIRST_SITE, true);
    fleet.simulation.runFor(60_000);

    assertThat(SECOND_NODES).allMatch(this::holdsOptionalPartition);
  }

  @Test
  void dataStaysOnOneLinkAtATimeIfAllAreSlow() {
    long bytesPerSecond = 30_000;
    acceptBacklogs();
    throttleLinks(FIRST_NODES, SECOND_NODES, bytesPerSecond);
    long startMillis = fleet.simulation.getNowMillis();

    healLinks(FIRST_NODES, SECOND_NODES);
    while (ALL_NODES.stream()
            .anyMatch(node -> fleet.getStatus(node).tentativeCount() < 2 * WRITE_COUNT)
        && fleet.simulation.getNowMillis() - startMillis < 300_000) {
      fleet.simulation.runFor(1000);
    }

    // Links have separate limits here, so a shorter time would mean that several carried data.
    double oneLinkMillis = 1000 * BACKLOG_BYTES / bytesPerSecond;
    assertThat((fleet.simulation.getNowMillis() - startMillis) / oneLinkMillis).isBetween(1.0, 1.3);
    // The count includes the statuses of nine links, and the queue that each move discards.
    assertThat(countBytes(FIRST_NODES, SECOND_NODES) / BACKLOG_BYTES).isLessThan(2);
    // Both ends may notice each of two moves. The third timeout exceeds a window's transfer.
    assertThat(fleet.simulation.getCounterTotal("site_slow_link_moves")).isLessThanOrEqualTo(4);
  }

  @Test
  void linkThatIsNoLongerSelectedDiscardsItsBacklog() {
    long bytesPerSecond = 30_000;
    acceptBacklogs();
    throttleLinks(FIRST_NODES, SECOND_NODES, bytesPerSecond);
    healLinks(FIRST_NODES.subList(1, 3), SECOND_NODES.subList(1, 3));
    fleet.simulation.runFor(3500);

    healLinks(FIRST_NODES, SECOND_NODES);
    fleet.simulation.runFor(5000);
    long initialBytes = countBytes(FIRST_NODES, SECOND_NODES);
    fleet.simulation.runFor(10_000);

    // Links have separate limits here, so this is the number of links that carry data.
    double linkCount =
        (countBytes(FIRST_NODES, SECOND_NODES) - initialBytes) / (10.0 * bytesPerSecond);
    assertThat(linkCount).isLessThan(1.9);
  }

  /** Each delay makes another node the receiver of the slow snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {8000, 25_000, 100_000})
  void returningUplinkReplacesASlowSnapshotFromThePeerSite(int delayMillis) {
    commitRecords(SimulatedCluster.OPTIONAL_PARTITION);
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    throttleLinks(FIRST_NODES, SECOND_NODES, 8_000);
    fleet.administrator.putSite(FIRST_SITE, true);
    fleet.simulation.runFor(delayMillis);
    assertThat(SECOND_NODES).noneMatch(this::holdsOptionalPartition);
    long startMillis = fleet.simulation.getNowMillis();

    network.healAll();
    fleet.waitUntil(() -> SECOND_NODES.stream().allMatch(this::holdsOptionalPartition));

    assertThat(fleet.simulation.getNowMillis() - startMillis).isLessThan(10_000);
  }

  /** The snapshot takes about 100 s from the peer site, and 25 minutes from the commit group. */
  @Test
  void slowerUplinkLeavesThePeerSiteItsSnapshot() {
    commitRecords(SimulatedCluster.OPTIONAL_PARTITION);
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    throttleLinks(FIRST_NODES, SECOND_NODES, 50_000);
    fleet.administrator.putSite(FIRST_SITE, true);
    fleet.simulation.runFor(61_000);
    assertThat(SECOND_NODES).noneMatch(this::holdsOptionalPartition);

    network.healAll();
    throttleLinks(SECOND_NODES, COMMIT_NODES, 3_000);
    fleet.simulation.runFor(180_000);

    assertThat(SECOND_NODES).allMatch(this::holdsOptionalPartition);
  }

  @Test
  void onlyOneSnapshotCrossesAThinUplink() {
    commitRecords(SimulatedCluster.OPTIONAL_PARTITION);
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    network.setUplinkBandwidth(SECOND_SITE, 30_000);
    fleet.administrator.putSite(FIRST_SITE, true);
    fleet.simulation.runFor(40_000);
    assertThat(SECOND_NODES).noneMatch(this::holdsOptionalPartition);

    network.healAll();
    fleet.simulation.runFor(20_000);
    long initialPeerBytes = countBytes(FIRST_NODES, SECOND_NODES);
    long initialFeedBytes = countBytes(COMMIT_NODES, SECOND_NODES);
    fleet.simulation.runFor(30_000);

    long peerBytes = countBytes(FIRST_NODES, SECOND_NODES) - initialPeerBytes;
    long feedBytes = countBytes(COMMIT_NODES, SECOND_NODES) - initialFeedBytes;
    assertThat(feedBytes).isGreaterThan(10 * peerBytes);
  }

  @Test
  void partsOfTwoSplitSitesUseTheOnlyLinkBetweenThem() {
    ALL_NODES.forEach(node -> network.isolate(List.of(node)));
    network.heal(FIRST_NODES.get(0), FIRST_NODES.get(1));
    network.heal(SECOND_NODES.get(0), SECOND_NODES.get(1));
    network.heal(FIRST_NODES.get(0), SECOND_NODES.get(2));
    network.heal(FIRST_NODES.get(2), SECOND_NODES.get(0));
    network.heal(FIRST_NODES.get(1), SECOND_NODES.get(1));
    fleet.simulation.runFor(10_000);

    fleet.submitWrite(FIRST_NODES.getFirst(), RecoveryCluster.createReceipt("live", 1, 1), 0);
    fleet.simulation.runFor(10_000);

    assertThat(ALL_NODES).allMatch(node -> fleet.getStatus(node).tentativeCount() == 1);
  }

  @Test
  void siteWithoutUplinkGetsASnapshotFromItsPeerSite() {
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);

    fleet.administrator.putSite(FIRST_SITE, true);
    fleet.waitUntil(fleet.administrator::isIdle);
    fleet.commitWrite("hq-1", createPut(SimulatedCluster.OPTIONAL_PARTITION, "hq", 1));

    fleet.waitUntil(() -> SECOND_NODES.stream().allMatch(this::holdsOptionalPartition));
    waitForCommits(SECOND_NODES);
  }

  @Test
  void nodeWithoutSpaceForASnapshotGivesUpTheLinkToItsPeerSite() {
    commitRecords(SimulatedCluster.OPTIONAL_PARTITION);
    fleet.cutSite(SECOND_SITE);
    healLinks(FIRST_NODES, SECOND_NODES);
    SimulatedDisk disk = fleet.getDisk(SECOND_NODES.getFirst());
    disk.setCapacityBytes(disk.getUsedBytes("") + (long) BACKLOG_BYTES / 2);

    fleet.administrator.putSite(FIRST_SITE, true);

    List<String> nodesWithSpace = SECOND_NODES.subList(1, 3);
    fleet.waitUntil(() -> nodesWithSpace.stream().allMatch(this::holdsOptionalPartition));
    fleet.commitWrite("hq-1", createPut(SimulatedCluster.SHARED_PARTITION, "later", 1));
    waitForCommits(nodesWithSpace);
    assertThat(fleet.getStatus(SECOND_NODES.getFirst()).csn())
        .isLessThan(fleet.getStatus(SECOND_NODES.getLast()).csn());
  }

  @Test
  void sitesWithoutUplinksExchangeTheirBacklogsOnce() {
    acceptBacklogs();

    healLinks(FIRST_NODES, SECOND_NODES);
    waitForTentativeCount(ALL_NODES, 2 * WRITE_COUNT);

    assertThat(countBytes(FIRST_NODES, SECOND_NODES) / BACKLOG_BYTES).isBetween(1.0, 1.3);
    assertThat(countBytes(SECOND_NODES, FIRST_NODES) / BACKLOG_BYTES).isBetween(1.0, 1.3);
  }

  @Test
  void siteWithoutUplinkGetsEachCommitOnce() {
    fleet.cutSite(SECOND_SITE);
    commitRecords(SimulatedCluster.SHARED_PARTITION);

    healLinks(FIRST_NODES, SECOND_NODES);
    waitForCommits(SECOND_NODES);

    assertThat(countBytes(FIRST_NODES, SECOND_NODES) / BACKLOG_BYTES).isBetween(1.0, 1.3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "block_disk", "cut_link", "cut_site", "split_site"})
  void exchangeContinuesAfterFaultOfItsLink(String fault) {
    acceptBacklogs();
    healLinks(FIRST_NODES, SECOND_NODES);
    fleet.waitUntil(() -> countBytes(FIRST_NODES, SECOND_NODES) > BACKLOG_BYTES / 4);

    String node = FIRST_NODES.getFirst();
    List<String> healthyNodes = new ArrayList<>(ALL_NODES);
    switch (fault) {
      case "kill" -> fleet.simulation.getNode(node).kill();
      case "pause" -> fleet.simulation.getNode(node).pause();
      case "block_disk" -> fleet.simulation.getNode(node).setDiskBlocked(true);
      case "cut_link" -> network.cut(node, SECOND_NODES.getFirst());
      case "cut_site" -> SECOND_NODES.forEach(other -> network.cut(node, other));
      default -> FIRST_NODES.subList(1, 3).forEach(other -> network.cut(node, other));
    }
    if (List.of("kill", "pause", "block_disk").contains(fault)) {
      healthyNodes.remove(node);
    }

    waitForTentativeCount(healthyNodes, 2 * WRITE_COUNT);
  }

  @Test
  void singleWriteIsRelayedBeforeItIsOverdue() {
    network.isolate(ALL_NODES);
    fleet.simulation.runFor(5000);

    fleet.submitWrite(FIRST_NODES.getLast(), RecoveryCluster.createReceipt("live", 1, 1), 0);
    fleet.simulation.runFor(40);

    assertThat(SECOND_NODES).allMatch(node -> fleet.getStatus(node).tentativeCount() == 1);
  }

  @Test
  void siteKeepsItsFeedWhenItsPeerSiteHasFetchedAnAddedPartitionFirst() {
    commitRecords(SimulatedCluster.OPTIONAL_PARTITION);
    throttleLinks(SECOND_NODES, COMMIT_NODES, LINK_BYTES_PER_SECOND / 2);
    throttleLinks(SECOND_NODES, FIRST_NODES, LINK_BYTES_PER_SECOND / 2);

    fleet.administrator.putSite(FIRST_SITE, true);
    fleet.waitUntil(fleet.administrator::isIdle);
    for (int sequence = 1; sequence <= 40; sequence++) {
      WriteRequest receipt = RecoveryCluster.createReceipt("live", sequence, 1);
      assertThat(fleet.submitWrite(SECOND_NODES.getFirst(), receipt, 5000).isTentative())
          .as("write %d lacks a verdict", sequence)
          .isFalse();
      fleet.simulation.runFor(500);
    }

    assertThat(ALL_NODES).allMatch(this::holdsOptionalPartition);
  }

  private boolean holdsOptionalPartition(String node) {
    return fleet
        .getStatus(node)
        .details()
        .get("partitions")
        .toString()
        .contains(SimulatedCluster.OPTIONAL_PARTITION);
  }

  private void acceptBacklogs() {
    fleet.cutSite(FIRST_SITE);
    fleet.cutSite(SECOND_SITE);
    fleet.simulation.runFor(5000);
    for (int index = 0; index < WRITE_COUNT; index++) {
      for (List<String> nodes : List.of(FIRST_NODES, SECOND_NODES)) {
        String node = nodes.get(index % 3);
        fleet.submitWrite(
            node, createPut(SimulatedCluster.SHARED_PARTITION, node, index / 3 + 1), 0);
      }
    }
    fleet.simulation.runFor(5000);
  }

  private void commitRecords(String partition) {
    fleet.simulation.runFor(5000);
    for (int sequence = 1; sequence <= WRITE_COUNT; sequence++) {
      fleet.commitWrite("hq-1", createPut(partition, "hq", sequence));
    }
    fleet.simulation.runFor(5000);
  }

  private WriteRequest createPut(String partition, String session, int sequence) {
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < RECORDS_PER_WRITE; index++) {
      byte[] entropy = new byte[RECORD_ENTROPY_BYTES];
      fleet.simulation.getRandom().nextBytes(entropy);
      records.put(
          "item/%s-%d-%d".formatted(session, sequence, index),
          Map.of("notes", Base64.getEncoder().encodeToString(entropy)));
    }
    return WriteRequest.createCall(
        session, sequence, "put_records", Map.of("partition", partition, "records", records));
  }

  private void waitForTentativeCount(List<String> nodes, long expectedCount) {
    fleet.waitUntil(
        () ->
            nodes.stream()
                .allMatch(node -> fleet.getStatus(node).tentativeCount() == expectedCount));
  }

  private void waitForCommits(List<String> nodes) {
    long csn = fleet.getStatus("hq-1").csn();
    fleet.waitUntil(() -> nodes.stream().allMatch(node -> fleet.getStatus(node).csn() >= csn));
  }

  private void throttleLinks(List<String> nodes, List<String> others, long bytesPerSecond) {
    nodes.forEach(
        node -> others.forEach(other -> network.setBandwidth(node, other, bytesPerSecond)));
  }

  private void healLinks(List<String> nodes, List<String> others) {
    nodes.forEach(node -> others.forEach(other -> network.heal(node, other)));
  }

  private long countBytes(List<String> sources, List<String> targets) {
    return sources.stream()
        .flatMap(source -> targets.stream().map(target -> network.getSentBytes(source, target)))
        .mapToLong(Long::longValue)
        .sum();
  }
}
