package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.service.ReadView;
import io.oxbow.service.Responders;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Damage to any one file of a node ends in a repair, without an operator. */
final class FileDamageTest {
  /** One start finds the damage, and the next repairs it. */
  private static final int MAX_START_COUNT = 2;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private final List<Throwable> failures = new ArrayList<>();
  private long receiptCount;

  static Stream<Arguments> listCases() {
    return Stream.of(NODE_A, "hq-2")
        .flatMap(
            name ->
                Stream.of(SimulatedDisk.Damage.values()).map(damage -> Arguments.of(name, damage)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void nodeServesAgain(String name, SimulatedDisk.Damage damage) {
    SimulatedNode node = fleet.simulation.getNode(name);
    node.setFailureHandler(
        failure -> {
          DamageMarker.recordFailure(node.getDisk(), failure);
          failures.add(failure);
        });
    fleet.cluster.getCsnMonitor().recordDiskLoss(name);
    fleet.startSite(SITE);
    commitReceipt(name);
    fleet.simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());

    for (String path : node.getDisk().getFileSizes("").keySet()) {

      node.kill();
      failures.clear();
      node.getDisk().damageRandomFile(path, damage);
      for (int start = 0; start < MAX_START_COUNT; start++) {
        fleet.cluster.startNode(name);
        fleet.waitUntil(() -> !node.isRunning() || fleet.cluster.isReady(name));
        fleet.simulation.runFor(100);
      }

      assertThat(fleet.cluster.isReady(name)).as("%s: %s", path, failures).isTrue();
      assertThat(fleet.readStock(name, ReadView.COMMITTED)).as(path).isEqualTo(receiptCount);
      commitReceipt(name);
    }
  }

  @Test
  void revertThatReadsADamagedWriteLogStopsItsMember() {
    SimulatedNode node = fleet.simulation.getNode("hq-2");
    node.setFailureHandler(failures::add);
    fleet.waitUntil(() -> fleet.cluster.isReady("hq-2"));
    long csn = fleet.commitWrite("hq-2", createReceipt("s", 1, 1)).csn();
    fleet.simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
    node.getDisk().flipBit("state/writes/chunks/0000000000000000.log", 8 * 200);
    fleet.simulation.runFor(1000);
    assertThat(failures).isEmpty();

    ((CommitNode) fleet.cluster.findService("hq-2"))
        .runAdminCommand(
            RevertCommands.PLAN_COMMAND,
            Map.of(
                "csns",
                String.valueOf(csn),
                RevertCommands.ORIGIN_ARGUMENT,
                new RevertCommands.Origin(Administrator.CALLER, null)),
            Responders.create((_, _) -> {}, _ -> {}));
    fleet.simulation.runFor(5000);

    assertThat(failures).singleElement().isInstanceOf(DamagedDataException.class);
  }

  private void commitReceipt(String name) {
    fleet.commitWrite(name, createReceipt("s", ++receiptCount, 1));
  }
}
