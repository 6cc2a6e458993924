package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.consensus.Protection.State;
import io.oxbow.runtime.Environment;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.witness.WitnessClient;
import io.oxbow.witness.WitnessNode;
import io.oxbow.witness.WitnessProgress;
import io.oxbow.witness.WitnessSettings;
import io.oxbow.witness.WitnessSurvey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of five with three witnesses, in simulated time. */
class WitnessGateTest {
  private static final List<String> WITNESSES = List.of("witness-1", "witness-2", "witness-3");
  private static final WitnessTopology TOPOLOGY = new WitnessTopology(WITNESSES, 2);
  private static final GateSettings SYNCHRONOUS = new GateSettings(GateSettings.SYNCHRONOUS, 0);

  private final Map<String, WitnessNode> witnesses = new HashMap<>();
  private TestGroup group;

  @Test
  void synchronousGroupExecutesNothingWithOneWitnessThroughElectionsAndRestarts() {
    startGroup(SYNCHRONOUS);
    killTwoWitnesses();
    long index = group.history.getLastIndex();
    TestMember leader = group.awaitLeader();
    leader.propose(100);
    group.simulation.runFor(5_000);
    assertThat(leader.log.getStatus().commitIndex()).isGreaterThan(index);
    for (String name : group.founders) {
      group.getNode(name).crash();
      group.startMember(name);
    }
    group.simulation.runFor(10_000);
    group.restartWithEmptyDisk(group.founders.getFirst());
    group.simulation.runFor(10_000);
    assertThat(group.history.getLastIndex()).isEqualTo(index);

    startWitness("witness-2");
    group.commitEverywhere(50);
  }

  @Test
  void suspendedGroupContinuesUnprotectedUntilWitnessesCatchUp() {
    startGroup(GateSettings.DEFAULTS);
    killTwoWitnesses();
    verifyGateIsClosed();
    long waitingIndex = group.awaitLeader().log.getStatus().lastIndex();
    assertThat(suspendProtection()).isTrue();
    waitUntil(() -> group.history.getLastIndex() >= waitingIndex);
    group.commitEverywhere(100);
    assertThat(group.getRunningMembers()).allMatch(TestMember::isUnprotected);
    waitUntilState(State.UNPROTECTED);

    group.getNode(group.awaitLeader().getName()).kill();
    waitUntil(() -> group.findLeader().isPresent());
    assertThat(measureCommitMillis()).isLessThan(100);

    startWitness("witness-1");
    waitUntilState(State.PROTECTED);
    assertThat(group.getRunningMembers()).noneMatch(TestMember::isUnprotected);
    assertThat(witnesses.get("witness-1").getStatus().firstIndex()).isEqualTo(1);

    group.getNode("witness-1").kill();
    verifyGateIsClosed();
  }

  @Test
  void suspensionWorksWhileNoMemberIsReadyAndSurvivesRestarts() {
    startGroup(GateSettings.DEFAULTS);
    killTwoWitnesses();
    restartMembers();
    waitUntilState(State.WAITING);
    assertThat(group.founders).allMatch(name -> group.getStatus(name).phase() == Phase.CATCHING_UP);

    assertThat(suspendProtection()).isTrue();
    group.commitEverywhere(300);
    restartMembers();
    group.commitEverywhere(1);
    waitUntilState(State.UNPROTECTED);
  }

  @Test
  void overrideOfRestartRuleEndsSuspension() {
    startGroup(GateSettings.DEFAULTS);
    killTwoWitnesses();
    suspendProtection();
    group.commitEverywhere(1);
    List<String> followers = group.getFollowers();
    followers.subList(0, 3).forEach(name -> group.getNode(name).kill());
    group.startMember(followers.getFirst());
    group.simulation.runFor(2_000);
    CompletableFuture<Void> override =
        group.getMember(followers.getFirst()).log.overrideRestartRule();
    waitUntil(override::isDone);
    assertThat(override).isCompleted();
    verifyGateIsClosed();

    suspendProtection();
    group.commitEverywhere(1);
  }

  @Test
  void idleGroupGivesNoReadIndexWithoutTwoWitnesses() {
    startGroup(GateSettings.DEFAULTS);
    group.getNode("witness-3").kill();
    assertThat(requestReadIndexes()).allMatch(index -> !index.isCompletedExceptionally());

    group.simulation.getNetwork().isolate(List.of("witness-2"));
    assertThat(requestReadIndexes()).allMatch(CompletableFuture::isCompletedExceptionally);
    waitUntilState(State.WAITING);
    assertThat(group.getRunningMembers())
        .allMatch(member -> member.log.getHealth() == MemberHealth.HEALTHY);

    suspendProtection();
    assertThat(requestReadIndexes()).allMatch(index -> !index.isCompletedExceptionally());
  }

  @Test
  void outageOfWitnessesCausesNoElection() {
    startGroup(GateSettings.DEFAULTS);
    long term = group.awaitLeader().getLeaderTerm();
    killTwoWitnesses();
    verifyGateIsClosed();

    // The followers notice the end of the outage first.
    group.simulation.getNetwork().setDelayMillis(group.awaitLeader().getName(), "witness-1", 150);
    startWitness("witness-1");
    waitUntilState(State.PROTECTED);
    assertThat(group.awaitLeader().getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void onlyMemberThatReachesWitnessesBecomesLeader() {
    startGroup(GateSettings.DEFAULTS);
    String connected = group.getFollowers().getLast();
    for (String name : group.founders) {
      if (!name.equals(connected)) {
        WITNESSES.forEach(witness -> group.simulation.getNetwork().cut(name, witness));
      }
    }
    waitUntil(() -> group.awaitLeader().getName().equals(connected));
    group.commitEverywhere(5);
    waitUntilState(State.PROTECTED);
  }

  @Test
  void leaderHandsOverAboutAsSoonAfterAOneWayCutAsAfterAFullOne() {
    startGroup(GateSettings.DEFAULTS);
    String leader = group.awaitLeader().getName();
    WITNESSES.subList(0, 2).forEach(name -> group.simulation.getNetwork().cutOneWay(leader, name));

    group.simulation.runFor(10_000);

    assertThat(isLeader(leader)).isFalse();
    group.commitEverywhere(5);
  }

  @Test
  void leaderWithSlowPathsToTwoWitnessesHandsOver() {
    startGroup(GateSettings.DEFAULTS);
    String leader = group.awaitLeader().getName();
    WITNESSES
        .subList(0, 2)
        .forEach(name -> group.simulation.getNetwork().setDelayMillis(leader, name, 1250));

    group.simulation.runFor(60_000);

    group.commitEverywhere(1);
    assertThat(isLeader(leader)).isFalse();
  }

  @Test
  void slowLeaderHandsOverToTheOnlyMemberWithFastPaths() {
    startGroup(GateSettings.DEFAULTS);
    long term = group.awaitLeader().getLeaderTerm();
    String fastMember = group.getFollowers().getLast();
    group.founders.stream().filter(name -> !name.equals(fastMember)).forEach(this::delayWitnesses);

    group.simulation.runFor(15_000);

    assertThat(isLeader(fastMember)).isTrue();
    assertThat(group.awaitLeader().getLeaderTerm()).isEqualTo(term + 1);
  }

  @Test
  void witnessesThatAreSlowForAllMembersCauseNoElection() {
    startGroup(GateSettings.DEFAULTS);
    long term = group.awaitLeader().getLeaderTerm();
    group.founders.forEach(this::delayWitnesses);

    group.simulation.runFor(60_000);

    group.commitEverywhere(1);
    assertThat(group.awaitLeader().getLeaderTerm()).isEqualTo(term);
  }

  /** The delay follows the leadership, as the congestion by a leader's own appends does. */
  @Test
  void successorOfSlowLeaderHandsOverOnlyAfterFiveMinutes() {
    startGroup(GateSettings.DEFAULTS);
    delayWitnesses(group.awaitLeader().getName());
    group.simulation.runFor(15_000);
    String successor = group.awaitLeader().getName();
    delayWitnesses(successor);

    group.simulation.runFor(280_000);
    assertThat(isLeader(successor)).isTrue();
    group.simulation.runFor(30_000);
    assertThat(isLeader(successor)).isFalse();
  }

  /** The new disk counts only once both other witnesses have vouched for it. */
  @Test
  void leaderThatReachesOneIntactAndOneNewWitnessHandsOver() {
    startGroup(GateSettings.DEFAULTS);
    String leader = group.awaitLeader().getName();
    group.simulation.getNetwork().cut(leader, "witness-1");
    replaceDisk("witness-2");

    waitUntil(
        () -> group.founders.stream().anyMatch(name -> !name.equals(leader) && isLeader(name)));
    group.commitEverywhere(5);
    waitUntilWitnessesCatchUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outdatedTopologyLowersNoProtection(boolean isFinalized) {
    startGroupAndAddWitnesses(isFinalized);
    group.commitEverywhere(300);
    group.founders.forEach(name -> group.outdatedTopologies.put(name, WitnessTopology.NONE));
    verifyGateIsClosed();
    long index = group.history.getLastIndex();
    restartMembers();
    verifyGateIsClosed();
    assertThat(group.history.getLastIndex()).isEqualTo(index);

    String current =
        group.founders.stream().filter(name -> !isLeader(name)).findFirst().orElseThrow();
    group.outdatedTopologies.remove(current);
    waitUntil(() -> isLeader(current));
    group.commitEverywhere(1);
    waitUntilState(State.PROTECTED);
  }

  @Test
  void memberThatIsRebuiltFromCheckpointKnowsThePolicy() {
    startGroup(SYNCHRONOUS);
    killTwoWitnesses();
    suspendProtection();
    long policyIndex = group.awaitLeader().log.getStatus().lastIndex();
    group.commitEverywhere(300);
    for (String name : group.founders) {
      group.restartWithEmptyDisk(name);
      group.commitEverywhere(1);
    }
    assertThat(group.founders).allMatch(name -> group.getStatus(name).firstIndex() > policyIndex);
  }

  @Test
  void outdatedTopologyDoesNotBringBackRenamedWitness() {
    startGroup(GateSettings.DEFAULTS);
    group.simulation.addNode("witness-4", WitnessNode.SITE);
    startWitness("witness-4");
    group.topology = new WitnessTopology(List.of("witness-1", "witness-2", "witness-4"), 3);
    waitUntil(() -> witnesses.get("witness-4").getStatus().isReady());

    group.founders.forEach(name -> group.outdatedTopologies.put(name, TOPOLOGY));
    group.getNode("witness-1").kill();
    restartMembers();
    verifyGateIsClosed();
  }

  @Test
  void laterTopologyRemovesWitnessesOnlyInSuspension() {
    startGroup(GateSettings.DEFAULTS);
    group.topology = new WitnessTopology(List.of(), 3);
    verifyGateIsClosed();
    suspendProtection();
    waitUntilState(State.NO_WITNESSES);

    group.topology = TOPOLOGY;
    restartMembers();
    group.commitEverywhere(1);
    waitUntilState(State.NO_WITNESSES);
  }

  @Test
  void suspensionIsLoggedOnlyOnceFleetIsFinalized() {
    startGroupAndAddWitnesses(/* isFinalized= */ false);
    killTwoWitnesses();
    verifyGateIsClosed();
    long lastIndex = group.awaitLeader().log.getStatus().lastIndex();
    assertThat(suspendProtection()).isFalse();
    waitUntil(() -> group.history.getLastIndex() == lastIndex);
    assertThat(group.awaitLeader().log.getStatus().lastIndex()).isEqualTo(lastIndex);

    restartMembers();
    verifyGateIsClosed();
    assertThat(suspendProtection()).isFalse();
    group.isFinalized = true;
    group.commitEverywhere(1);
    restartMembers();
    group.commitEverywhere(1);
  }

  @Test
  void newGroupWaitsForItsWitnesses() {
    group = new TestGroup(1, 5, SMALL_LIMITS);
    group.topology = TOPOLOGY;
    group.isFinalized = false;
    WITNESSES.forEach(name -> group.simulation.addNode(name, WitnessNode.SITE));
    group.founders.forEach(group::createOnDisk);
    group.founders.forEach(group::startMember);
    verifyGateIsClosed();
    assertThat(suspendProtection()).isTrue();
    group.commitEverywhere(1);
  }

  @Test
  void timeoutOfPreviousReleaseIsRefused() {
    assertThatThrownBy(() -> new GateSettings(1_000, 0)).hasMessageContaining("suspend-protection");
  }

  @Test
  void checkpointIsUnprotectedUntilLeaderSaysOtherwise() {
    startGroup(GateSettings.DEFAULTS);
    group.commitEverywhere(200);
    group.simulation.runFor(1_000);
    String follower = group.getFollowers().getFirst();
    group.discardState(follower);
    group.simulation.getNetwork().cut(follower, group.awaitLeader().getName());
    killTwoWitnesses();
    suspendProtection();
    group.commitEverywhere(5);
    group.startMember(follower);
    waitUntil(() -> group.getMember(follower).getAppliedIndex() == group.history.getLastIndex());
    assertThat(group.getMember(follower).isUnprotected()).isTrue();
  }

  @Test
  void faultOfOneWitnessDelaysNoEntry() {
    startGroup(GateSettings.DEFAULTS);
    List<Consumer<SimulatedNode>> faults =
        List.of(
            SimulatedNode::kill,
            SimulatedNode::pause,
            node -> node.setDiskBlocked(true),
            node -> group.simulation.getNetwork().isolate(List.of(node.getName())),
            node -> replaceDisk(node.getName()));
    for (int step = 0; step < faults.size(); step++) {
      SimulatedNode node = group.getNode(WITNESSES.get(step % WITNESSES.size()));
      faults.get(step).accept(node);
      for (int round = 0; round < 100; round++) {
        assertThat(measureCommitMillis()).isLessThan(100);
        group.simulation.runFor(50);
      }
      node.setDiskBlocked(false);
      node.resume();
      group.simulation.getNetwork().healAll();
      startWitness(node.getName());
      waitUntilWitnessesCatchUp();
      assertThat(witnesses.get(node.getName()).getStatus().firstIndex()).isEqualTo(1);
    }
    assertThat(group.simulation.getCounterTotal("commit_witness_timeouts")).isZero();
    assertThat(group.awaitLeader().log.getStatus().firstIndex()).isGreaterThan(300);
  }

  @Test
  void pauseOfLeaderIsNoTimeout() {
    startGroup(SYNCHRONOUS);
    TestMember leader = group.awaitLeader();
    long index = leader.log.getStatus().commitIndex();
    leader.propose(100);
    waitUntil(() -> leader.log.getStatus().commitIndex() > index);
    group.founders.forEach(name -> group.getNode(name).pause());
    group.simulation.runFor(1_400);
    group.founders.forEach(name -> group.getNode(name).resume());
    group.commitEverywhere(1);
    assertThat(group.simulation.getCounterTotal("commit_witness_timeouts")).isZero();
  }

  @Test
  void rangeBeyondQuotaIsMissedAndNeedsNewerBackup() {
    startGroup(new GateSettings(GateSettings.SYNCHRONOUS, 4_096));
    WITNESSES.forEach(name -> group.getNode(name).kill());
    suspendProtection();
    group.commitEverywhere(300);
    group.simulation.runFor(1_000);
    TestMember leader = group.awaitLeader();
    assertThat(leader.log.getStatus().retainedBytes()).isLessThan(12_000);
    WITNESSES.forEach(this::startWitness);
    waitUntilWitnessesCatchUp();
    assertThat(leader.log.getProtection().needsBackup()).isTrue();

    leader.log.reportBackups(1, leader.getAppliedIndex());
    waitUntil(() -> !leader.log.getProtection().needsBackup());
  }

  @Test
  void groupIsUnprotectedUntilABackupReachesTheLogOfNewWitnesses() {
    startGroup(SYNCHRONOUS);
    TestMember leader = group.awaitLeader();
    leader.log.reportBackups(1, 1);
    group.commitEverywhere(300);
    group.simulation.runFor(1_000);
    WITNESSES.forEach(this::replaceDisk);
    group.simulation.runFor(1_000);
    var _ = leader.log.foundWitnesses();
    group.commitEverywhere(1);
    group.simulation.runFor(5_000);
    assertThat(leader.log.getProtection().witnesses())
        .allMatch(
            witness -> witness.state() == WitnessProgress.State.ACTIVE && witness.firstIndex() > 2);
    assertThat(group.getRunningMembers())
        .allMatch(member -> member.log.getProtection().state() == State.UNPROTECTED);

    group.getNode(group.getStatus(group.founders.getFirst()).leader()).kill();
    group.commitEverywhere(1);
    TestMember successor = group.awaitLeader();
    assertThat(successor.log.getProtection().state()).isEqualTo(State.UNPROTECTED);
    successor.log.reportBackups(1, successor.getAppliedIndex());
    waitUntilState(State.PROTECTED);
  }

  @Test
  void claimStopsEveryMemberForGood() {
    startGroup(GateSettings.DEFAULTS);
    Environment restore = group.simulation.addNode("restore", "hq").start();
    CompletableFuture<WitnessSurvey> claim =
        new WitnessClient(restore, restore.getMainLoop(), List.of("witness-3")).claim(1, 7, 1_000);
    waitUntil(claim::isDone);
    waitUntilState(State.FENCED);
    long index = group.history.getLastIndex();

    WITNESSES.forEach(name -> group.getNode(name).kill());
    for (String name : group.founders) {
      group.getNode(name).crash();
      group.startMember(name);
    }
    group.simulation.runFor(20_000);
    assertThat(group.findLeader()).isEmpty();
    assertThat(group.history.getLastIndex()).isEqualTo(index);
    assertThat(group.founders).allMatch(name -> group.getStatus(name).phase() == Phase.FENCED);
  }

  @Test
  void groupThatHasLostWitnessedEntriesFencesItself() {
    startGroup(SYNCHRONOUS);
    Map<String, SimulatedDisk> copies = new HashMap<>();
    group.founders.forEach(name -> copies.put(name, group.getNode(name).getDisk().copy()));
    group.commitEverywhere(3);
    for (String name : group.founders) {
      group.getNode(name).crash();
      group.getNode(name).getDisk().restoreFrom(copies.get(name));
      group.startMember(name);
    }
    waitUntilState(State.FENCED);
    assertThat(group.getMember("commit-0").log.getProtection().fenceReason()).contains("has lost");
  }

  @Test
  void deposedLeaderDoesNotFenceGroupForEntriesOfItsSuccessor() {
    startGroup(SYNCHRONOUS);
    String old = group.awaitLeader().getName();
    group.getNode(old).pause();
    group.founders.forEach(name -> group.simulation.getNetwork().cut(old, name));
    waitUntil(() -> !group.awaitLeader().getName().equals(old));
    group.commitCommands(5);
    WITNESSES.forEach(name -> group.simulation.getNetwork().resetLinks(old, name));
    group.getNode(old).resume();
    group.simulation.runFor(5_000);
    group.simulation.getNetwork().healAll();
    group.commitEverywhere(5);
    waitUntilState(State.PROTECTED);
  }

  @Test
  void twoNewDisksCountOnlyAfterOperatorFoundsThem() {
    startGroup(GateSettings.DEFAULTS);
    replaceDisk("witness-1");
    replaceDisk("witness-2");
    group.getNode(group.awaitLeader().getName()).kill();
    verifyGateIsClosed();
    TestMember leader = waitForRaftLeader();
    assertThat(leader.log.getProtection().witnesses().getFirst().state())
        .isEqualTo(WitnessProgress.State.AWAITING_PEERS);

    var _ = leader.log.foundWitnesses();
    waitUntilWitnessesCatchUp();
  }

  @Test
  void runningGroupAddsWitnessesWithoutPause() {
    group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(200);
    waitUntilState(State.NO_WITNESSES);
    group.topology = TOPOLOGY;
    waitUntilState(State.UNPROTECTED);
    assertThat(measureCommitMillis()).isLessThan(100);
    addWitnesses();
    waitUntilWitnessesCatchUp();
    assertThat(group.awaitLeader().log.getProtection().needsBackup()).isTrue();
  }

  private void startGroup(GateSettings gate) {
    group = new TestGroup(1, 5, SMALL_LIMITS.withGate(gate));
    group.topology = TOPOLOGY;
    addWitnesses();
    group.founders.forEach(group::createOnDisk);
    group.founders.forEach(group::startMember);
    group.commitEverywhere(1);
    waitUntilWitnessesCatchUp();
  }

  private void startGroupAndAddWitnesses(boolean isFinalized) {
    group = TestGroup.startFive(1, SMALL_LIMITS);
    group.isFinalized = isFinalized;
    // The first leader of a new group knows that no member has an earlier release.
    restartMembers();
    group.commitEverywhere(1);
    group.topology = TOPOLOGY;
    addWitnesses();
    waitUntilWitnessesCatchUp();
  }

  private void restartMembers() {
    group.founders.forEach(name -> group.getNode(name).crash());
    group.founders.forEach(group::startMember);
  }

  private boolean isLeader(String name) {
    return group.getNode(name).isRunning() && name.equals(group.getStatus(name).leader());
  }

  /** Behind a closed gate, a new leader does not become ready. */
  private TestMember waitForRaftLeader() {
    waitUntil(() -> group.founders.stream().anyMatch(this::isLeader));
    return group.getMember(
        group.founders.stream().filter(this::isLeader).findFirst().orElseThrow());
  }

  @CanIgnoreReturnValue
  private boolean suspendProtection() {
    CompletableFuture<Boolean> result = waitForRaftLeader().log.suspendProtection();
    waitUntil(result::isDone);
    return result.join();
  }

  /** Checks that the group commits an entry, executes none, and says why. */
  private void verifyGateIsClosed() {
    waitUntilState(State.WAITING);
    long index = group.history.getLastIndex();
    group.findLeader().ifPresent(leader -> leader.propose(100));
    group.simulation.runFor(20_000);
    assertThat(waitForRaftLeader().log.getStatus().commitIndex()).isGreaterThan(index);
    assertThat(group.history.getLastIndex()).isEqualTo(index);
    assertThat(group.getRunningMembers())
        .allMatch(member -> member.log.getProtection().state() == State.WAITING);
  }

  private List<CompletableFuture<Long>> requestReadIndexes() {
    List<CompletableFuture<Long>> indexes =
        group.getRunningMembers().stream().map(member -> member.log.requestReadIndex()).toList();
    waitUntil(() -> indexes.stream().allMatch(CompletableFuture::isDone));
    return indexes;
  }

  private void addWitnesses() {
    for (String name : WITNESSES) {
      group.simulation.addNode(name, WitnessNode.SITE);
      group.founders.forEach(
          member -> group.simulation.getNetwork().setDelayMillis(member, name, 5));
      startWitness(name);
    }
  }

  private void startWitness(String name) {
    SimulatedNode node = group.getNode(name);
    if (!node.isRunning()) {
      witnesses.put(
          name, new WitnessNode(node.start(), node.getDisk(), name, WitnessSettings.DEFAULTS));
    }
  }

  private void replaceDisk(String name) {
    group.getNode(name).crash();
    group.getNode(name).getDisk().wipe();
    startWitness(name);
  }

  private void delayWitnesses(String member) {
    WITNESSES.forEach(name -> group.simulation.getNetwork().setDelayMillis(member, name, 1250));
  }

  private void killTwoWitnesses() {
    group.getNode("witness-1").kill();
    group.getNode("witness-2").kill();
  }

  /** Returns the simulated time from a proposal until every running member has executed it. */
  private long measureCommitMillis() {
    long startMillis = group.simulation.getNowMillis();
    TestMember leader = group.awaitLeader();
    long index = leader.log.getStatus().lastIndex();
    leader.propose(100);
    waitUntil(() -> group.getRunningMembers().stream().allMatch(m -> m.getAppliedIndex() > index));
    return group.simulation.getNowMillis() - startMillis;
  }

  private void waitUntilWitnessesCatchUp() {
    long index = group.history.getLastIndex();
    waitUntil(
        () ->
            witnesses.values().stream()
                .map(WitnessNode::getStatus)
                .allMatch(status -> status.isReady() && status.lastIndex() >= index));
    group.simulation.runFor(1_000);
    waitUntilState(State.PROTECTED);
  }

  private void waitUntilState(State state) {
    waitUntil(
        () ->
            group.getRunningMembers().stream()
                .allMatch(member -> member.log.getProtection().state() == state));
  }

  private void waitUntil(BooleanSupplier condition) {
    group.simulation.runUntil(condition, TIMEOUT_MILLIS);
  }
}
