package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.service.ReadView;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.witness.WitnessSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A witness answers the survey of a restore, and then fails before it has sent its entries. */
final class WitnessFailureRestoreTest {
  private static final long RESTORE_TIMEOUT_MILLIS = 150_000;

  @TempDir private Path directory;
  private final List<Throwable> witnessFailures = new ArrayList<>();
  private WitnessedFleet steps;
  private RecoveryCluster fleet;
  private SimulatedNode witness;
  private Path backup;

  @BeforeEach
  void startFleet() {
    steps = new WitnessedFleet(directory, SettingsRecords.SMALL_CACHE, WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    witness = fleet.simulation.getNode("witness-1");
    witness.setFailureHandler(witnessFailures::add);
    backup = steps.takeBackup();
    steps.addStock("hq-2", 30);
    fleet.simulation.runFor(3000);
  }

  @Test
  void restoreContinuesWithoutADamagedWitness() {
    steps.destroyGroup();
    damageWitnessLog(/* positionBytes= */ 1000);

    RestoreReport report = finishRestore(steps.startRestore(backup, null, /* acceptsGap= */ false));

    assertThat(witnessFailures).singleElement().isInstanceOf(DamagedDataException.class);
    assertExactRestore(report);
  }

  @Test
  void restoreDropsUnreleasedEntriesThatOnlyTheDamagedWitnessHad() {
    List<String> others = List.of("witness-2", "witness-3");
    fleet.killNodes(others);
    long commonIndex = getLastIndex("witness-1");
    for (int index = 0; index < 20; index++) {
      var _ = fleet.submitWrite(NODE_A, createReceipt("unreleased-" + index, 1, 1), 0);
      fleet.simulation.runFor(100);
    }
    steps.destroyGroup();
    others.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(1000);
    assertThat(getLastIndex("witness-1")).isGreaterThan(commonIndex + 1);
    damageWitnessLog(fleet.cluster.findWitnessStatus("witness-1").logBytes() - 20);

    RestoreReport report = finishRestore(steps.startRestore(backup, null, /* acceptsGap= */ false));

    assertThat(witnessFailures).singleElement().isInstanceOf(DamagedDataException.class);
    assertThat(report.isExact()).isTrue();
    steps.startMembers();
    assertThat(steps.waitForCommonStock()).isEqualTo(150);
  }

  @Test
  void restoreContinuesIfAWitnessFailsAfterTheClaim() {
    steps.destroyGroup();
    CompletableFuture<RestoreReport> result =
        steps.startRestore(backup, null, /* acceptsGap= */ false);
    while (fleet.cluster.findWitnessStatus("witness-1").promisedGeneration() == 0) {
      assertThat(result).isNotDone();
      fleet.simulation.runFor(1);
    }
    damageWitnessLog(/* positionBytes= */ 1000);

    RestoreReport report = finishRestore(result);

    assertThat(witnessFailures).singleElement().isInstanceOf(DamagedDataException.class);
    assertExactRestore(report);
  }

  @Test
  void acceptedGapDoesNotGiveUpALastWitnessThatFails() {
    steps.destroyGroup();
    fleet.killNodes(List.of("witness-2", "witness-3"));
    damageWitnessLog(/* positionBytes= */ 1000);

    CompletableFuture<RestoreReport> result =
        steps.startRestore(backup, null, /* acceptsGap= */ true);

    assertThatThrownBy(() -> finishRestore(result))
        .hasMessageContaining("no witness has sent entry");
  }

  private long getLastIndex(String name) {
    return fleet.cluster.findWitnessStatus(name).lastIndex();
  }

  private void damageWitnessLog(long positionBytes) {
    List<String> segments = witness.getDisk().listFiles("witness-log");
    assertThat(segments).hasSize(1);
    witness.getDisk().flipBit("witness-log/" + segments.getFirst(), 8 * positionBytes);
  }

  private RestoreReport finishRestore(CompletableFuture<RestoreReport> result) {
    for (long millis = 0; !result.isDone(); millis += 1000) {
      assertThat(millis).isLessThan(RESTORE_TIMEOUT_MILLIS);
      fleet.simulation.runFor(1000);
    }
    RestoreTask.endTask(fleet.simulation.getNode(steps.getMember()));
    return result.join();
  }

  private void assertExactRestore(RestoreReport report) {
    assertThat(report.isExact()).isTrue();
    assertThat(report.unusedWitnesses()).containsExactly("witness-1");
    steps.startMembers();
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(130);
  }
}
