package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.PlacementSettings;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.site.SiteSettings;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit node that finds its own files damaged, in a group that has no other fault. */
class CommitRepairTest {
  private static final String NAME = "hq-2";
  private static final String DAMAGED_STORE = "state.damaged-1";

  private final Simulation simulation = new Simulation(1);
  private final CommitSettings settings =
      new RandomSettings(simulation.getRandom())
          .drawCommitSettings(RequestSettings.DEFAULTS, PlacementSettings.DEFAULTS);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SiteSettings.DEFAULTS, settings, false);
  private final SimulatedNode node = simulation.getNode(NAME);
  private final SimulatedDisk disk = node.getDisk();
  private final List<Throwable> failures = new ArrayList<>();
  private long expectedCsn;

  @BeforeEach
  void startGroupAndStopOneMember() {
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    Administrator administrator = new Administrator(cluster);
    administrator.putSite("site-001", false);
    simulation.runUntil(administrator::isIdle, 30_000);
    simulation.runFor(2L * settings.pipeline().durableMillis());
    expectedCsn = administrator.getLastCsn();
    node.setFailureHandler(
        failure -> {
          DamageMarker.recordFailure(disk, failure);
          failures.add(failure);
        });
    node.kill();
  }

  @ParameterizedTest
  @CsvSource({"state/, true", "raft/metadata, true", "feed/index/, false", "raft/log/, false"})
  void replacesTheStoreOnlyIfItMayBeDamaged(String pathPrefix, boolean replacesStore) {
    disk.flipBit(disk.getFileSizes(pathPrefix).firstKey(), 3);
    simulation.getNetwork().isolate(List.of(NAME));
    restartUntilRunning();
    assertThat(disk.exists(DAMAGED_STORE)).isEqualTo(replacesStore);

    reconnectAndExpectRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 6, 7, 8, 9, 12})
  void finishesARepairThatAPowerLossInterrupted(int operationCount) {
    markDamaged();
    disk.crashAfterOperations(operationCount);
    restartUntilRunning();

    reconnectAndExpectRecovery();
    assertThat(failures).isEmpty();
  }

  @Test
  void keepsEveryDamagedStoreAndRefusesToStartAfterThreeUnfinishedRebuilds() {
    simulation.getNetwork().isolate(List.of(NAME));
    for (int repair = 0; repair < 4; repair++) {
      assertThat(failures).isEmpty();
      node.kill();
      markDamaged();
      cluster.startNode(NAME);
      simulation.runFor(5000);
    }

    assertThat(failures).singleElement().isInstanceOf(UnusableDirectoryException.class);
    assertThat(disk.listFiles("")).contains("state", DAMAGED_STORE, "state.damaged-3");
  }

  private void markDamaged() {
    DamageMarker.writeMarker(disk, new DamagedDataException("a block of the store"));
  }

  private void restartUntilRunning() {
    for (int startCount = 0; startCount < 3 && !node.isRunning(); startCount++) {
      cluster.startNode(NAME);
      simulation.runFor(3000);
    }
    assertThat(node.isRunning()).as("%s", failures).isTrue();
  }

  private void reconnectAndExpectRecovery() {
    simulation.getNetwork().healAll();
    simulation.runUntil(() -> cluster.isReady(NAME), 30_000);
    simulation.runFor(2000);
    assertThat(cluster.findService(NAME).getStatus().csn()).isGreaterThanOrEqualTo(expectedCsn);
    assertThat(cluster.findService(NAME).getCatalog().getSites()).hasSize(1);
    assertThat(disk.listFiles("")).noneMatch(name -> name.contains("damaged"));
  }
}
