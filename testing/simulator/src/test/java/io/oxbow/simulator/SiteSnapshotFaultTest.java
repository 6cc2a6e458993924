package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node cannot take or cannot send a snapshot, and the others must go on without it. */
final class SiteSnapshotFaultTest {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final int PARTITION_BYTES = 3_000_000;

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SettingsRecords.replaceComponents(
              SiteSettings.DEFAULTS, Map.of("siteDiskReserveBytes", 100_000L)),
          SITE);
  private final SimulatedNetwork network = fleet.simulation.getNetwork();
  private long adminSequence;

  @BeforeEach
  void startSiteAndFillAnotherPartition() {
    fleet.startSite(SITE);
    for (int chunk = 0; chunk < 10; chunk++) {
      Map<String, Object> records = new HashMap<>();
      for (int index = 0; index < 100; index++) {
        byte[] entropy = new byte[PARTITION_BYTES / 1000];
        fleet.simulation.getRandom().nextBytes(entropy);
        records.put(
            chunk + "/" + index, Map.of("data", Base64.getEncoder().encodeToString(entropy)));
      }
      commitCall(
          "put_records",
          Map.of("partition", "large", "records", records, "allow_unknown_partition", true));
    }
  }

  @Test
  void peerWithoutSpaceForASnapshotDelaysNoWriteAndCatchesUpOnceItHasSpace() {
    network.isolate(List.of(NODE_A));
    replaceSubscription();
    fleet.commitWrite(NODE_B, createReceipt("s", 1, 1));
    limitSpace(NODE_A);
    network.healAll();
    fleet.killNodes(List.of(NODE_C));
    fleet.simulation.runFor(5_000);

    for (int sequence = 2; sequence <= 6; sequence++) {
      long startMillis = fleet.simulation.getNowMillis();
      fleet.commitWrite(NODE_B, createReceipt("s", sequence, 1));
      assertThat(fleet.simulation.getNowMillis() - startMillis).isLessThan(1000);
    }
    assertThat(fleet.cluster.isReady(NODE_A)).isFalse();

    fleet.getDisk(NODE_A).clearFaults();
    fleet.waitUntil(() -> fleet.cluster.isReady(NODE_A) && hasCaughtUp(NODE_A));
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(6);
  }

  @Test
  void nodeWithoutSpaceForASnapshotGivesUpTheUplink() {
    fleet.cutSite(SITE);
    replaceSubscription();
    fleet.submitWrite(NODE_B, createReceipt("s", 1, 1), 0);
    limitSpace(NODE_A);
    for (String member : SimulatedCluster.COMMIT_NODES) {
      NODES.forEach(node -> network.setDelayMillis(node, member, 150));
      network.heal(NODE_A, member);
    }
    fleet.simulation.runFor(3_000);
    network.healAll();

    fleet.simulation.runFor(15_000);

    assertThat(fleet.readStock(NODE_B, ReadView.COMMITTED)).isOne();
  }

  @Test
  void onlyNodeWithoutSpaceStaysWritableAndCatchesUpOnceItHasSpace() {
    fleet.killNodes(List.of(NODE_B, NODE_C));
    limitSpace(NODE_A);
    replaceSubscription();
    fleet.simulation.runFor(10_000);
    fleet.submitWrite(NODE_A, createReceipt("s", 1, 1), 0);

    fleet.getDisk(NODE_A).clearFaults();

    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isOne();
  }

  @Test
  void nodesThatAllLackSpaceStillAcknowledgeOnTwoDisks() {
    NODES.forEach(this::limitSpace);
    replaceSubscription();
    fleet.simulation.runFor(30_000);

    for (String node : NODES) {
      assertThat(fleet.submitWrite(node, createReceipt(node, 1, 1), 0).singleDisk()).isFalse();
    }
    NODES.forEach(node -> fleet.getDisk(node).clearFaults());

    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    assertThat(fleet.readStock(NODE_A, ReadView.COMMITTED)).isEqualTo(3);
  }

  @Test
  void receiverLeavesASourceWhoseDiskBlocks() {
    network.isolate(List.of(NODE_C));
    replaceSubscription();
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 1));
    network.setBandwidth(NODE_A, NODE_C, 200_000);
    network.heal(NODE_A, NODE_C);
    fleet.waitUntil(() -> fleet.getStatus(NODE_C).details().get("receiving_snapshot").equals(true));
    fleet.simulation.runFor(1_000);

    fleet.simulation.getNode(NODE_A).setDiskBlocked(true);
    fleet.simulation.getNode(NODE_A).setBackgroundDelayMillis(3_600_000);
    network.healAll();

    fleet.waitUntil(() -> hasCaughtUp(NODE_C));
    assertThat(fleet.readStock(NODE_C, ReadView.COMMITTED)).isOne();
  }

  /** A subscription that loses a partition needs a snapshot, and has no prefetch. */
  private void replaceSubscription() {
    List<String> partitions = List.of("global", "large");
    commitCall(
        "put_site",
        Map.of(
            "site",
            SITE,
            "subscriptions",
            partitions,
            "writable_partitions",
            partitions,
            "nodes",
            NODES));
  }

  private void limitSpace(String node) {
    SimulatedDisk disk = fleet.getDisk(node);
    disk.setCapacityBytes(disk.getUsedBytes("") + PARTITION_BYTES);
  }

  private boolean hasCaughtUp(String node) {
    return fleet.getStatus(node).csn() == fleet.getStatus("hq-1").csn();
  }

  private void commitCall(String procedure, Map<String, ?> arguments) {
    fleet.commitWrite(
        "hq-1", WriteRequest.createCall("admin", ++adminSequence, procedure, arguments));
  }
}
