package io.oxbow.witness;

import static io.oxbow.witness.TestWitnesses.WAIT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessProgress.State;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The disk bound, truncation, holes, damage and power losses. */
class WitnessStorageTest {
  @Test
  void fullWitnessStopsAcknowledgingUntilBackupAdvances() {
    TestWitnesses fleet = new TestWitnesses(1, 16 << 10);
    TestLeader leader = fleet.foundGroup(10);
    leader.commitThrough(200);
    fleet.simulation.runFor(10_000);
    assertThat(leader.getProgress(0).state()).isEqualTo(State.FULL);
    assertThat(fleet.getNode(0).getMetrics().readGauge("witness_full")).isEqualTo(1);
    assertThat(fleet.getStatus(0).logBytes()).isLessThan(17 << 10);
    assertThat(fleet.getStatus(0).firstIndex()).isEqualTo(1);
    assertThat(leader.shipper.getWitnessedIndex()).isBetween(100L, 150L);

    leader.backupIndex = 100;
    fleet.commitWitnessed(leader, 200);
    fleet.simulation.runFor(10_000);
    assertThat(fleet.verifyLog(100).getFirstIndex()).isBetween(80L, 101L);
  }

  @Test
  void logWithinHalfOfItsSpaceIsNotTruncated() {
    TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
    fleet.foundGroup(200).backupIndex = 200;
    fleet.simulation.runFor(10_000);
    assertThat(fleet.verifyLog(0).getFirstIndex()).isEqualTo(1);
  }

  @Test
  void entriesThatNobodyHasBecomeHole() {
    TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
    TestLeader leader = fleet.foundGroup(10);
    leader.baseIndex = 50;
    fleet.commitWitnessed(leader, 60);
    fleet.getNode(0).crash();
    fleet.startWitness(0);
    fleet.replaceDisk(1);
    fleet.waitUntil(() -> fleet.hasCaughtUp(0, 60) && fleet.hasCaughtUp(1, 60));

    assertThat(fleet.getStatus(0).firstIndex()).isEqualTo(51);
    assertThat(fleet.getStatus(1).firstIndex()).isEqualTo(51);
    WitnessSurvey survey = fleet.verifyLog(50);
    assertThat(survey.getReachableIndex(5)).isEqualTo(10);
    assertThat(survey.getFirstIndex()).isEqualTo(51);
    assertThatThrownBy(() -> fleet.verifyLog(5)).hasMessageContaining("no witness has entry 11");
  }

  @Test
  void readerContinuesAtAnotherWitness() {
    TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
    var _ = fleet.foundGroup(10);
    WitnessClient client = fleet.startClient();
    WitnessSurvey survey = fleet.await(client.inspect(WAIT_MILLIS));
    fleet.getNode(0).pause();
    assertThat(fleet.await(client.openReader(survey, 3, 8).readNext()))
        .extracting(WitnessEntry::index)
        .containsExactly(4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void damageLeavesWitnessThatCopiesItsLogAgain() {
    for (String path : new String[] {WitnessStore.METADATA_FILE, WitnessLog.DIRECTORY, ""}) {
      TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
      fleet.foundGroup(100).baseIndex = 90;
      fleet.getNode(0).kill();
      SimulatedDisk disk = fleet.getNode(0).getDisk();
      switch (path) {
        case WitnessStore.METADATA_FILE -> disk.flipBit(path, 100);
        case WitnessLog.DIRECTORY -> disk.delete(path);
        default -> DamageMarker.writeMarker(disk, new DamagedDataException("found by a read"));
      }
      fleet.startWitness(0);
      assertThat(fleet.getStatus(0).isIntact()).as(path).isFalse();
      fleet.waitUntil(() -> fleet.hasCaughtUp(0, 100));
      fleet.getNode(1).kill();
      fleet.getNode(2).kill();
      assertThat(fleet.verifyLog(0).getLastIndex()).isEqualTo(100);
    }
  }

  @Test
  void damagedLogMakesRoomForItsReplacement() {
    TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
    TestLeader leader = fleet.foundGroup(1000);
    fleet.getNode(0).kill();
    SimulatedDisk disk = fleet.getNode(0).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes("") * 17 / 10);
    DamageMarker.writeMarker(disk, new DamagedDataException("found by a read"));

    fleet.startWitness(0);

    fleet.waitUntil(() -> fleet.hasCaughtUp(0, 1000));
    assertThat(disk.exists(WitnessStore.DAMAGED_LOG_DIRECTORY)).isFalse();
    assertThat(leader.shipper.getWitnessedIndex()).isEqualTo(1000);
  }

  /** Otherwise damage could reach a second witness before a restore reads the first. */
  @Test
  void witnessFindsDamageToOldEntriesWithoutARead() {
    TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
    fleet.foundGroup(300);
    SimulatedDisk disk = fleet.getNode(0).getDisk();
    List<String> segments = disk.listFiles(WitnessLog.DIRECTORY);
    fleet.simulation.runFor(700_000);
    assertThat(fleet.getNode(0).isRunning()).isTrue();

    disk.flipBit(WitnessLog.DIRECTORY + "/" + segments.get(segments.size() / 2), 8 * 500);

    assertThatThrownBy(() -> fleet.simulation.runFor(3_700_000))
        .hasRootCauseInstanceOf(DamagedDataException.class);
  }

  @Test
  void restoreFindsEveryWitnessedEntryAfterRandomFaults() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 60); seed++) {
      TestWitnesses fleet = new TestWitnesses(seed, 1 << 20);
      RandomGenerator random = fleet.simulation.getRandom();
      TestLeader leader = fleet.foundGroup(1);
      for (int generation = 1; generation <= 4; generation++) {
        long witnessedIndex = runRandomFaults(fleet, leader, random);
        int absentIndex = findLostDisk(fleet, random.nextInt(3));
        for (int index = 0; index < 3; index++) {
          fleet.getNode(index).crash();
          if (index != absentIndex) {
            fleet.startWitness(index);
          }
        }
        leader = fleet.restoreGroup(generation);
        assertThat(leader.baseIndex).as("seed %d", seed).isGreaterThan(witnessedIndex);
        var _ = fleet.verifyLog(0);
        fleet.startWitness(absentIndex);
      }
    }
  }

  /** Returns the highest index that {@code leader} has seen witnessed. */
  private static long runRandomFaults(
      TestWitnesses fleet, TestLeader leader, RandomGenerator random) {
    long witnessedIndex = 0;
    for (int step = 0; step < 30; step++) {
      int index = random.nextInt(3);
      leader.commitThrough(leader.commitIndex + random.nextInt(8));
      fleet.simulation.runFor(random.nextBoolean() ? random.nextInt(5) : random.nextInt(500));
      witnessedIndex = Math.max(witnessedIndex, leader.shipper.getWitnessedIndex());
      leader.baseIndex = Math.max(leader.baseIndex, witnessedIndex - random.nextInt(10));
      switch (random.nextInt(6)) {
        case 0 -> {
          fleet.getNode(index).crash();
          fleet.startWitness(index);
        }
        case 1 -> fleet.replaceDisk(findLostDisk(fleet, index));
        default -> {}
      }
    }
    return witnessedIndex;
  }

  private static int findLostDisk(TestWitnesses fleet, int defaultIndex) {
    for (int index = 0; index < 3; index++) {
      if (!fleet.getStatus(index).isIntact()) {
        return index;
      }
    }
    return defaultIndex;
  }
}
