package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member keeps up with its group, but its links to a site are slow. All times are simulated. */
final class SlowMemberLinkTest {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final int RANDOM_BYTES_PER_RECORD = 3000;
  private static final long WRITE_INTERVAL_MILLIS = 100;

  /** A third of what the site's writes need. */
  private static final long SLOW_BYTES_PER_SECOND = 10_000;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private final SimulatedNetwork network = fleet.simulation.getNetwork();
  private long writeCount;

  @BeforeEach
  void startSite() {
    fleet.startSite(SITE);
    submitWrites(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void siteLeavesTheMember(boolean isFeed) {
    throttleMember(findBusiestMember(isFeed));

    submitWrites(40);
    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isGreaterThan(20);
    submitWrites(260);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isLessThan(3);
  }

  /** The links' timeout is then 40 s, and a lost link would return to the same member. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void siteOnAThinUplinkLeavesAPausedMember(boolean isFeed) {
    network.setUplinkBandwidth(SITE, 2000);
    // This outweighs the earlier traffic, which may have gone to another member.
    fleet.submitWrite(NODE_A, createPut(25), 0);
    fleet.simulation.runFor(60_000);
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);

    fleet.simulation.getNode(findBusiestMember(isFeed)).pause();
    fleet.submitWrite(NODE_A, createPut(1), 0);
    fleet.simulation.runFor(30_000);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isZero();
  }

  @Test
  void snapshotContinuesAtAnotherMember() {
    for (int index = 0; index < 10; index++) {
      fleet.commitWrite(NODE_A, createPut(100));
    }
    throttleMember(findBusiestMember(/* isFeed= */ true));
    NODES.forEach(fleet::wipeNode);

    fleet.startNodes(NODES);

    assertThat(fleet.simulation.getCounterTotal("site_slow_link_moves")).isPositive();
  }

  @Test
  void messagesThatOutlastTheTimeoutArriveIfAllMembersAreSlow() {
    COMMIT_NODES.forEach(this::throttleMember);

    fleet.submitWrite(NODE_A, createPut(100), 0);
    // The block and its frame take 30 s each.
    fleet.simulation.runFor(150_000);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isZero();
    assertThat(fleet.simulation.getCounterTotal("site_slow_link_moves")).isZero();
  }

  @Test
  void delayOfEarlierTrialsDoesNotOutlastAnOutage() {
    fleet.killNodes(NODES.subList(1, 3));
    fleet.simulation.runFor(10_000);
    COMMIT_NODES.forEach(
        member -> network.setBandwidthOneWay(NODE_A, member, SLOW_BYTES_PER_SECOND));
    // Each block takes 30 s.
    for (int index = 0; index < 8; index++) {
      fleet.submitWrite(NODE_A, createPut(100), 0);
    }
    fleet.simulation.runFor(120_000);
    assertThat(fleet.simulation.getCounterTotal("site_slow_link_trials")).isEqualTo(3);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(400_000);

    network.healAll();
    fleet.simulation.runFor(45_000);

    // The first trial is due after any outage of this length, and the second only after a reset.
    assertThat(fleet.simulation.getCounterTotal("site_slow_link_trials")).isEqualTo(5);
  }

  @Test
  void reportedBacklogDoesNotRiseWhenTheUploadReconnects() {
    fleet.cutSite(SITE);
    for (int index = 0; index < 400; index++) {
      fleet.submitWrite(NODE_A, createPut(1), 0);
    }
    COMMIT_NODES.forEach(this::throttleMember);
    network.healAll();
    fleet.waitUntil(() -> readReportedBacklog() > 100);

    List<Long> counts = new ArrayList<>();
    while (readReportedBacklog() > 0 && counts.size() < 10_000) {
      counts.add(readReportedBacklog());
      if (counts.size() == 600) {
        assertThat(fleet.getStatus(NODE_A).tentativeCount()).isGreaterThan(counts.getLast());
        COMMIT_NODES.forEach(member -> network.resetLinks(NODE_A, member));
      }
      fleet.simulation.runFor(100);
    }

    assertThat(counts).hasSizeGreaterThan(600);
    assertThat(counts).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(readReportedBacklog()).isZero();
  }

  private long readReportedBacklog() {
    List<?> sites = (List<?>) fleet.getStatus("hq-1").details().get("sites");
    return (Long) ((Map<?, ?>) sites.getFirst()).get("tentative_count");
  }

  private String findBusiestMember(boolean isFeed) {
    return Collections.max(
        COMMIT_NODES,
        Comparator.comparingLong(
            member ->
                NODES.stream()
                    .mapToLong(
                        node ->
                            isFeed
                                ? network.getSentBytes(member, node)
                                : network.getSentBytes(node, member))
                    .sum()));
  }

  private void throttleMember(String member) {
    NODES.forEach(node -> network.setBandwidth(node, member, SLOW_BYTES_PER_SECOND));
  }

  private void submitWrites(int count) {
    for (int index = 0; index < count; index++) {
      fleet.submitWrite(NODE_A, createPut(1), 0);
      fleet.simulation.runFor(WRITE_INTERVAL_MILLIS);
    }
  }

  private WriteRequest createPut(int recordCount) {
    writeCount++;
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < recordCount; index++) {
      byte[] bytes = new byte[RANDOM_BYTES_PER_RECORD];
      fleet.simulation.getRandom().nextBytes(bytes);
      records.put(
          "item/" + writeCount + "-" + index,
          Map.of("text", Base64.getEncoder().encodeToString(bytes)));
    }
    return WriteRequest.createCall(
        "load", writeCount, "put_records", Map.of("partition", SITE, "records", records));
  }
}
