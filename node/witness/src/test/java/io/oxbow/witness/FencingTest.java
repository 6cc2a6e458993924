package io.oxbow.witness;

import static io.oxbow.witness.TestWitnesses.ROOT;
import static io.oxbow.witness.TestWitnesses.WAIT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.witness.WitnessProgress.State;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promises, generations, and witnesses that have lost their disks. */
class FencingTest {
  private final TestWitnesses fleet = new TestWitnesses(1, 1 << 20);

  @Test
  void claimFencesRunningGroupAcrossPowerLoss() {
    TestLeader old = fleet.foundGroup(10);
    fleet.simulation.getNode("hq-1").pause();
    assertThat(fleet.await(fleet.startClient().claim(1, 101, WAIT_MILLIS)).hasQuorum()).isTrue();
    for (int index = 0; index < 3; index++) {
      fleet.getNode(index).crash();
      fleet.startWitness(index);
    }
    fleet.simulation.getNode("hq-1").resume();
    old.commitThrough(20);
    fleet.simulation.runFor(10_000);

    assertThat(old.fencingGeneration).isEqualTo(1);
    assertThat(fleet.verifyLog(0).getLastIndex()).isEqualTo(10);
  }

  @Test
  void inspectionAndReadChangeNothing() {
    TestLeader leader = fleet.foundGroup(10);
    long syncCount = fleet.getNode(0).getDisk().getSyncCount();
    assertThat(fleet.verifyLog(0).getPromisedGeneration()).isZero();
    assertThat(fleet.getNode(0).getDisk().getSyncCount()).isEqualTo(syncCount);
    fleet.commitWitnessed(leader, 20);
    assertThat(leader.fencingGeneration).isZero();
  }

  @Test
  void generationIsGrantedToOneHistory() {
    var _ = fleet.foundGroup(10);
    WitnessClient client = fleet.startClient();
    assertThat(fleet.await(client.claim(2, 102, WAIT_MILLIS)).hasQuorum()).isTrue();
    assertThat(fleet.await(client.claim(2, 102, WAIT_MILLIS)).hasQuorum()).isTrue();
    assertThat(fleet.await(client.claim(2, 999, WAIT_MILLIS)).hasQuorum()).isFalse();
    assertThat(fleet.await(client.claim(1, 101, WAIT_MILLIS)).isRefused()).isTrue();
    Lineage lineage = ROOT.fork(new Branch(1, 101, 10));
    assertThatThrownBy(() -> fleet.await(client.appendStartRecord(lineage, new byte[1], true)))
        .hasMessageContaining("promised generation 2");
  }

  @Test
  void higherGenerationWinsOverLongerLogAndReplacesItsSuffix() {
    TestLeader old = fleet.foundGroup(10);
    fleet.getNode(0).kill();
    fleet.getNode(1).kill();
    old.commitThrough(50);
    fleet.waitUntil(() -> fleet.getStatus(2).lastIndex() == 50);
    assertThat(old.shipper.getWitnessedIndex()).isLessThanOrEqualTo(10);
    fleet.getNode(2).kill();
    fleet.simulation.getNode("hq-1").kill();
    fleet.startWitness(0);
    fleet.startWitness(1);
    fleet.commitWitnessed(fleet.restoreGroup(1), 20);
    fleet.simulation.getNode("hq-3").kill();

    fleet.getNode(1).kill();
    fleet.startWitness(2);
    assertThat(fleet.verifyLog(0).getLastIndex()).isEqualTo(20);
    fleet.commitWitnessed(fleet.restoreGroup(2), 30);

    fleet.getNode(0).kill();
    assertThat(fleet.verifyLog(0).getLineage().branches())
        .containsExactly(ROOT.getLast(), new Branch(1, 101, 10), new Branch(2, 102, 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 18, 20, 24, 28})
  void replacedEntriesSurviveACrashAndReturnWithTheirLineage(int operationCount) {
    TestLeader old = fleet.foundGroup(10);
    fleet.getNode(0).kill();
    fleet.getNode(1).kill();
    old.commitThrough(50);
    fleet.waitUntil(() -> fleet.getStatus(2).lastIndex() == 50);
    fleet.getNode(2).kill();
    fleet.simulation.getNode("hq-1").kill();
    fleet.startWitness(0);
    fleet.startWitness(1);
    var _ = fleet.restoreGroup(1);
    fleet.startWitness(2);
    fleet.getNode(2).getDisk().crashAfterOperations(operationCount);
    fleet.simulation.runFor(5000);
    fleet.getNode(2).crash();
    fleet.getNode(2).getDisk().clearFaults();
    fleet.startWitness(2);
    fleet.waitUntil(() -> fleet.hasCaughtUp(2, 11));
    fleet.simulation.getNode("hq-3").kill();

    WitnessClient client = fleet.startClient();
    WitnessSurvey replaced =
        fleet.await(client.claim(2, 102, WAIT_MILLIS)).listLogs().stream()
            .filter(log -> log.getLastIndex() == 50)
            .findFirst()
            .orElseThrow();
    assertThat(fleet.await(client.openReader(replaced, 10, 11).readNext()).getFirst().command())
        .isEqualTo(TestLeader.createCommand(0, 11));
    Lineage lineage = ROOT.fork(new Branch(2, 102, 50));
    fleet.await(client.appendStartRecord(lineage, TestLeader.createCommand(2, 51), false));

    assertThat(fleet.verifyLog(0).getLastIndex()).isEqualTo(51);
  }

  @Test
  void witnessOffersNoReplacedEntriesAfterTheirDirectoryIsDeleted() {
    TestLeader old = fleet.foundGroup(10);
    fleet.getNode(0).kill();
    fleet.getNode(1).kill();
    old.commitThrough(50);
    fleet.waitUntil(() -> fleet.getStatus(2).lastIndex() == 50);
    fleet.getNode(2).kill();
    fleet.simulation.getNode("hq-1").kill();
    fleet.startWitness(0);
    fleet.startWitness(1);
    var _ = fleet.restoreGroup(1);
    fleet.startWitness(2);
    fleet.waitUntil(() -> fleet.hasCaughtUp(2, 11));
    fleet.simulation.getNode("hq-3").kill();
    fleet.getNode(2).kill();

    fleet.getNode(2).getDisk().delete("witness-log.set-aside");
    fleet.startWitness(2);

    WitnessSurvey survey = fleet.await(fleet.startClient().inspect(WAIT_MILLIS));
    assertThat(survey.listUnusedNames()).isEmpty();
    assertThat(survey.listLogs()).hasSize(3).allMatch(log -> log.getLastIndex() < 50);
  }

  @Test
  void startRecordWaitsForTwoWitnesses() {
    var _ = fleet.foundGroup(10);
    fleet.getNode(1).kill();
    fleet.getNode(2).kill();
    CompletableFuture<Void> appended =
        fleet.startClient().appendStartRecord(ROOT.fork(new Branch(1, 101, 10)), new byte[1], true);
    fleet.simulation.runFor(100_000);
    assertThat(appended).isNotDone();
    fleet.startWitness(2);
    fleet.await(appended);
  }

  @Test
  void emptyWitnessesCountOnlyWhenFounded() {
    TestLeader leader = new TestLeader(fleet.startCommitNode(), ROOT, 0);
    leader.commitThrough(10);
    fleet.simulation.runFor(10_000);
    assertThat(leader.shipper.getWitnessedIndex()).isZero();
    assertThat(fleet.await(fleet.startClient().inspect(WAIT_MILLIS)).hasQuorum()).isFalse();
    leader.isFounding = true;
    fleet.commitWitnessed(leader, 10);
  }

  @Test
  void newDiskDoesNotReviveFencedGroup() {
    TestLeader old = fleet.foundGroup(10);
    fleet.simulation.getNetwork().cut("hq-1", "witness-1");
    fleet.simulation.getNetwork().cut("hq-1", "witness-2");
    fleet.getNode(2).kill();
    assertThat(fleet.await(fleet.startClient().claim(1, 101, WAIT_MILLIS)).hasQuorum()).isTrue();
    fleet.startWitness(2);
    fleet.replaceDisk(0);
    fleet.simulation.getNetwork().heal("hq-1", "witness-1");
    old.commitThrough(20);
    fleet.simulation.runFor(20_000);

    assertThat(old.getProgress(0).state()).isEqualTo(State.AWAITING_PEERS);
    assertThat(old.shipper.getWitnessedIndex()).isZero();
    assertThat(fleet.getStatus(0).isIntact()).isFalse();
  }

  @Test
  void newDiskCopiesWhatLeaderHasTruncatedBeforeItCounts() {
    TestLeader leader = fleet.foundGroup(200);
    leader.baseIndex = 190;
    for (int index = 0; index < 3; index++) {
      int replacedIndex = index;
      fleet.replaceDisk(index);
      fleet.waitUntil(() -> fleet.getStatus(replacedIndex).isIntact());
      assertThat(fleet.getStatus(index).firstIndex()).isEqualTo(1);
      assertThat(fleet.getStatus(index).lastIndex()).isEqualTo(200);
      fleet.simulation.runFor(WAIT_MILLIS);
    }
    assertThat(fleet.verifyLog(0).hasQuorum()).isTrue();
  }

  @Test
  void rolledBackDiskIsTreatedAsNew() {
    TestLeader leader = fleet.foundGroup(10);
    SimulatedDisk copy = fleet.getNode(0).getDisk().copy();
    fleet.getNode(2).kill();
    fleet.commitWitnessed(leader, 20);
    fleet.getNode(0).crash();
    fleet.getNode(0).getDisk().restoreFrom(copy);
    fleet.startWitness(0);
    fleet.simulation.runFor(10_000);
    assertThat(fleet.getStatus(0).isIntact()).isFalse();

    fleet.startWitness(2);
    fleet.waitUntil(() -> fleet.hasCaughtUp(0, 20));
  }

  @Test
  void secondGroupOfSameGenerationIsRefused() {
    var _ = fleet.foundGroup(10);
    TestLeader foreign =
        new TestLeader(fleet.startCommitNode(), Lineage.of(new Branch(0, 7, 0)), 0);
    foreign.isFounding = true;
    foreign.commitThrough(20);
    fleet.simulation.runFor(10_000);
    assertThat(foreign.getProgress(0).state()).isEqualTo(State.CONFLICTING);
    assertThat(foreign.shipper.getWitnessedIndex()).isZero();
    assertThat(fleet.verifyLog(0).getLastIndex()).isEqualTo(10);
  }

  @Test
  void leaderWithOtherEntriesAppendsNothing() {
    var _ = fleet.foundGroup(10);
    TestLeader diverged = new TestLeader(fleet.startCommitNode(), ROOT, 0);
    diverged.term = 2;
    diverged.commitThrough(20);
    fleet.simulation.runFor(10_000);
    assertThat(diverged.unknownIndexes).containsOnly(10L);
    assertThat(diverged.shipper.getWitnessedIndex()).isZero();
    assertThat(fleet.verifyLog(0).getLastIndex()).isEqualTo(10);
  }
}
