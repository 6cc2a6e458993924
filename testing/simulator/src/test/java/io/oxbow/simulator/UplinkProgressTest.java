package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's uplink and its nodes' readiness follow progress, not an open link. */
final class UplinkProgressTest {
  private static final int RECORD_COUNT = 100;
  private static final int RANDOM_BYTES_PER_RECORD = 20_000;
  private static final long UPLINK_BYTES_PER_SECOND = 40_000;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private final SimulatedNetwork network = fleet.simulation.getNetwork();

  @BeforeEach
  void startSite() {
    fleet.startSite(SITE);
    assertThat(fleet.getStatus(NODE_A).details()).containsEntry("has_uplink", true);
  }

  @Test
  void nodeWithASlowPathLeavesTheUplinkToAPeer() {
    SimulatedCluster.COMMIT_NODES.forEach(member -> network.setBandwidth(NODE_A, member, 4000));
    submitLargeWrites();
    fleet.simulation.runFor(60_000);

    assertThat(fleet.getStatus(NODE_B).tentativeCount()).isZero();
    assertThat(fleet.getStatus(NODE_A).details()).containsEntry("has_uplink", false);
  }

  @Test
  void nodeWithASlowFeedLeavesTheUplinkToAPeer() {
    SimulatedCluster.COMMIT_NODES.forEach(member -> network.setBandwidth(member, NODE_A, 4000));
    submitLargeWrites();
    fleet.simulation.runFor(60_000);

    assertThat(fleet.getStatus(NODE_B).tentativeCount()).isZero();
  }

  @Test
  void uplinkReachesTheOnlyNodeWithAFastPath() {
    for (String node : List.of(NODE_A, NODE_B)) {
      SimulatedCluster.COMMIT_NODES.forEach(member -> network.setBandwidth(node, member, 4000));
    }
    submitLargeWrites();
    fleet.simulation.runFor(120_000);

    assertThat(fleet.getStatus(NODE_B).tentativeCount()).isZero();
    assertThat(fleet.getStatus(NODE_C).details()).containsEntry("has_uplink", true);
  }

  @Test
  void peersTrialMovesNothingOnASlowUplink() {
    network.setUplinkBandwidth(SITE, 8000);
    submitLargeWrites();
    fleet.simulation.runFor(90_000);

    assertThat(fleet.simulation.getCounterTotal("site_path_trials")).isPositive();
    assertThat(fleet.simulation.getCounterTotal("site_slow_link_moves")).isZero();
  }

  private void submitLargeWrites() {
    for (int sequence = 1; sequence <= 50; sequence++) {
      byte[] label = new byte[RANDOM_BYTES_PER_RECORD];
      fleet.simulation.getRandom().nextBytes(label);
      Map<String, ?> records =
          Map.of("item/" + sequence, Map.of("label", Base64.getEncoder().encodeToString(label)));
      Map<String, ?> arguments = Map.of("partition", SITE, "records", records);
      fleet.submitWrite(
          NODE_B, WriteRequest.createCall("s", sequence, "put_records", arguments), 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatStartsFirstCopiesFromItsMoreCurrentPeers(boolean isEmpty) {
    fleet.killNodes(List.of(NODE_A));
    if (isEmpty) {
      fleet.wipeNode(NODE_A);
    }
    putLargeRecords();
    fleet.killNodes(List.of(NODE_B, NODE_C));
    for (String member : SimulatedCluster.COMMIT_NODES) {
      for (String name : SimulatedCluster.getNodeNames(SITE)) {
        network.setBandwidth(member, name, UPLINK_BYTES_PER_SECOND);
      }
    }
    fleet.cluster.startNode(NODE_A);
    fleet.simulation.runFor(2000);

    fleet.startNodes(List.of(NODE_B, NODE_C));
    WriteStatus status = fleet.submitWrite(NODE_B, createReceipt("s", 1, 5), 5000);
    fleet.simulation.runFor(10_000);

    assertThat(status.isTentative()).isFalse();
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(5);
    assertThat(
            SimulatedCluster.COMMIT_NODES.stream()
                .mapToLong(member -> network.getSentBytes(member, NODE_A))
                .sum())
        .isLessThan(RECORD_COUNT * RANDOM_BYTES_PER_RECORD / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeWithABlockedDiskGivesUpTheUplinkAndItsReadiness(boolean isThirdNodeUp) {
    if (!isThirdNodeUp) {
      fleet.killNodes(List.of(NODE_C));
    }
    fleet.simulation.getNode(NODE_A).setDiskBlocked(true);

    WriteStatus status = fleet.submitWrite(NODE_B, createReceipt("s", 1, 5), 5000);

    assertThat(status.isTentative()).isFalse();
    fleet.simulation.runFor(4000);
    assertThat(fleet.cluster.isReady(NODE_A)).isFalse();
    assertThat(fleet.getStatus(NODE_A).details()).containsEntry("has_uplink", false);

    fleet.simulation.getNode(NODE_A).setDiskBlocked(false);
    fleet.waitUntil(() -> fleet.cluster.isReady(NODE_A));
    fleet.commitWrite(NODE_A, createReceipt("s", 2, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeThatWaitsAtABlockedNodeGetsItsVerdict(boolean isLeaderBlocked) {
    fleet.simulation.getNode(NODE_A).setDiskBlocked(true);
    for (String member : SimulatedCluster.COMMIT_NODES) {
      fleet
          .simulation
          .getNode(member)
          .setDiskBlocked(isLeaderBlocked && fleet.getStatus(member).leader());
    }

    WriteStatus status = fleet.submitWrite(NODE_A, createReceipt("s", 1, 5), 10_000);

    assertThat(status.isTentative()).isFalse();
    assertThat(fleet.readStock(NODE_B, ReadView.LATEST)).isEqualTo(5);
  }

  @Test
  void longPollsLeaveANodeWhoseDiskBlocks() {
    fleet.simulation.getNode(NODE_A).setDiskBlocked(true);
    fleet.submitWrite(NODE_B, createReceipt("s", 1, 5), 0);
    long csn = fleet.getStatus(NODE_A).csn();
    List<SimulatedCluster.Answer<?>> answers = new ArrayList<>();
    long waitMillis = 30_000;

    fleet.cluster.<WriteStatus>sendRequest(
        NODE_A,
        2 * waitMillis,
        (service, responder) -> service.getWrite(NodePair.CONTEXT, "s", 1, waitMillis, responder),
        answers::add);
    fleet.cluster.<List<WriteStatus>>sendRequest(
        NODE_A,
        2 * waitMillis,
        (service, responder) ->
            service.listVerdicts(NodePair.CONTEXT, "s", 0, 10, waitMillis, responder),
        answers::add);
    fleet.cluster.<ChangePage>sendRequest(
        NODE_A,
        2 * waitMillis,
        (service, responder) ->
            service.listChanges(NodePair.CONTEXT, "global", csn, 10, waitMillis, responder),
        answers::add);
    fleet.simulation.runFor(4000);

    assertThat(answers)
        .hasSize(3)
        .allMatch(answer -> answer.refusal().code() == ErrorCode.NOT_READY);
  }

  @Test
  void longPollLeavesAMemberThatBeginsToLag() {
    String member =
        SimulatedCluster.COMMIT_NODES.stream()
            .filter(name -> !fleet.getStatus(name).leader())
            .findFirst()
            .orElseThrow();
    List<SimulatedCluster.Answer<WriteStatus>> answers = new ArrayList<>();
    fleet.cluster.<WriteStatus>sendRequest(
        member,
        RecoveryCluster.TIMEOUT_MILLIS,
        (service, responder) -> service.getWrite(NodePair.CONTEXT, "s", 2, 30_000, responder),
        answers::add);
    fleet.simulation.getNode(member).setDiskBlocked(true);

    fleet.submitWrite(NODE_A, createReceipt("s", 1, 5), 0);
    fleet.simulation.runFor(3000);

    assertThat(answers)
        .singleElement()
        .matches(answer -> answer.refusal().code() == ErrorCode.NOT_READY);
  }

  @Test
  void disconnectedSiteSaysWhy() {
    fleet.cutSite(SITE);
    fleet.simulation.runFor(30_000);
    assertThat(fleet.getStatus(NODE_B).details().get("uplink_error"))
        .asString()
        .contains("hq-1, hq-2, hq-3, hq-4, hq-5: no connection", "topology file");

    network.healAll();
    fleet.simulation.runFor(5000);
    assertThat(fleet.getStatus(NODE_B).details()).doesNotContainKey("uplink_error");
  }

  private void putLargeRecords() {
    byte[] content = new byte[RANDOM_BYTES_PER_RECORD];
    for (int sequence = 1; sequence <= RECORD_COUNT; sequence++) {
      fleet.simulation.getRandom().nextBytes(content);
      Map<String, Object> records =
          Map.of("note/" + sequence, Map.of("text", HexFormat.of().formatHex(content)));
      fleet.commitWrite(
          "hq-1",
          WriteRequest.createCall(
              "load", sequence, "put_records", Map.of("partition", SITE, "records", records)));
      fleet.simulation.runFor(500);
    }
    fleet.simulation.runFor(3000);
  }
}
