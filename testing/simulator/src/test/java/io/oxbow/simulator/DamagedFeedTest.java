package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A checkpoint exposes damage to the feed log, which must not cost the member its store. */
final class DamagedFeedTest {
  private static final String MEMBER = "hq-1";
  private static final String DAMAGED_STORE = "state.damaged-1";

  @TempDir private Path directory;
  private final List<Throwable> failures = new ArrayList<>();
  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private SimulatedDisk disk;
  private Path backup;

  @BeforeEach
  void startFleet() {
    steps = new WitnessedFleet(directory, SettingsRecords.SMALL_CACHE, WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    disk = fleet.getDisk(MEMBER);
    // Each backup ends a segment, and a start reads only the last one.
    var _ = steps.takeBackup();
    steps.addStock(MEMBER, 1);
    assertThat(steps.waitForCommonStock()).isEqualTo(101);
    backup = steps.takeBackup();
  }

  @Test
  void memberKeepsItsStoreAfterAFailedBackup() {
    damageFeedLog();
    Map<String, Object> arguments = Map.of("directory", directory.resolve("failed").toString());
    fleet.cluster.<Map<String, Object>>sendRequest(
        MEMBER,
        10_000,
        (service, responder) ->
            ((CommitNode) service).runAdminCommand("backup", arguments, responder),
        _ -> {});

    assertStoreSurvivesRestart();

    fleet.waitUntil(() -> fleet.cluster.isReady(MEMBER));
    steps.destroyAndRestoreGroup(steps.takeBackup());
    assertThat(steps.waitForCommonStock()).isEqualTo(101);
  }

  /** The founder has the only copy of the state, and must not offer the same checkpoint again. */
  @Test
  void founderKeepsItsStoreAndSendsAnotherCheckpoint() {
    steps.destroyGroup();
    var _ = steps.runRestore(backup, null, /* acceptsGap= */ false);
    damageFeedLog();
    COMMIT_NODES.forEach(fleet.cluster::startNode);

    assertStoreSurvivesRestart();

    fleet.waitUntil(() -> COMMIT_NODES.stream().allMatch(fleet.cluster::isReady));
    steps.addStock("hq-2", 1);
    assertThat(steps.waitForCommonStock()).isEqualTo(102);
    assertThat(failures).hasSize(1);
  }

  /** Flips a bit of the oldest record, which no subscriber reads again. */
  private void damageFeedLog() {
    disk.flipBit(disk.getFileSizes("feed/chunks/0").firstKey(), 100 * Byte.SIZE);
    fleet
        .simulation
        .getNode(MEMBER)
        .setFailureHandler(
            failure -> {
              DamageMarker.recordFailure(disk, failure);
              failures.add(failure);
            });
  }

  private void assertStoreSurvivesRestart() {
    fleet.waitUntil(() -> !failures.isEmpty());
    assertThat(failures)
        .singleElement()
        .isInstanceOf(DamagedDataException.class)
        .asString()
        .contains("/feed-chunks-");
    // A member that is ready deletes the store that it has set aside.
    fleet.simulation.getNetwork().isolate(List.of(MEMBER));
    fleet.cluster.startNode(MEMBER);
    fleet.simulation.runFor(3000);
    assertThat(disk.exists(DAMAGED_STORE)).isFalse();
    fleet.simulation.getNetwork().healAll();
  }
}
