package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.consensus.wire.Incarnation;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedules on which plain Raft loses a committed entry, and the rule's price. */
class RestartRuleTest {
  private final TestGroup group = TestGroup.startFive(1, ConsensusSettings.DEFAULTS);
  private final String leader = group.awaitLeader().getName();
  private final List<String> followers = group.getFollowers();
  private final String victim = followers.get(0);
  private final String holder = followers.get(1);
  private final List<String> laggards = followers.subList(2, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetfulMemberFormsNoMajorityWithTwoLaggards(boolean emptyDisk) {
    SimulatedDisk oldDisk = group.getNode(victim).getDisk().copy();
    group.simulation.getNetwork().isolate(laggards);
    group.commitCommands(100);

    group.getNode(leader).crash();
    group.getNode(holder).pause();
    group.getNode(victim).crash();
    group.getNode(victim).getDisk().restoreFrom(emptyDisk ? new SimulatedDisk(0) : oldDisk);
    group.startMember(victim);
    group.simulation.getNetwork().healAll();
    group.simulation.runFor(20_000);
    assertThat(group.findLeader()).isEmpty();
    assertThat(group.getStatus(victim).phase()).isEqualTo(Phase.AWAITING_REPORTS);

    group.getNode(holder).resume();
    group.commitEverywhere(1);
  }

  @Test
  void admittedMemberVotesForNoLogBelowItsFloor() {
    group.simulation.getNetwork().isolate(laggards);
    group.commitCommands(100);
    group.getNode(leader).crash();
    group.restartWithEmptyDisk(victim);
    group.simulation.getNetwork().healAll();
    group.simulation.runUntil(
        () -> group.getStatus(victim).phase() == Phase.CATCHING_UP, TIMEOUT_MILLIS);
    assertThat(group.getStatus(victim).lastIndex()).isZero();

    group.getNode(holder).pause();
    group.simulation.runFor(20_000);
    assertThat(group.findLeader()).isEmpty();

    group.getNode(holder).resume();
    group.commitEverywhere(1);
  }

  @Test
  void leaderDiscardsAcknowledgementOfEarlierIncarnation() {
    group.simulation.getNetwork().isolate(laggards);
    group.getNode(holder).pause();
    long commandCount = group.history.getCommandCount();
    group.getMember(leader).propose(10);
    group.simulation.runFor(50);

    group.restartWithEmptyDisk(victim);
    group.simulation.runUntil(
        () -> group.getStatus(victim).phase() == Phase.AWAITING_REPORTS, TIMEOUT_MILLIS);
    group.simulation.runFor(150);
    group.getNode(holder).resume();
    group.simulation.runFor(100);
    assertThat(group.getMember(leader).isLeader()).isTrue();
    assertThat(group.getStatus(holder).lastIndex()).isEqualTo(group.history.getLastIndex() + 1);
    assertThat(group.history.getCommandCount()).isEqualTo(commandCount);
  }

  @Test
  void highestReportedTermCountsAsVotedInAlsoAfterARestart() {
    SimulatedDisk disk = group.getNode(victim).getDisk().copy();
    RestartRule rule = startRule(disk);
    rule.recordReport(leader, createReport(7));
    laggards.forEach(name -> rule.recordReport(name, createReport(3)));
    assertThat(rule.permitsVote(7, LogPosition.ZERO)).isFalse();
    assertThat(rule.permitsVote(8, LogPosition.ZERO)).isTrue();

    RestartRule restarted = startRule(disk);
    followers.subList(1, 4).forEach(name -> restarted.recordReport(name, createReport(3)));
    assertThat(restarted.permitsVote(7, LogPosition.ZERO)).isFalse();
    assertThat(restarted.permitsVote(8, LogPosition.ZERO)).isTrue();
  }

  /** The model's variant KEEP_SUPERSEDED_REPORTS. */
  @Test
  void reportIsDiscardedWhenItsSenderRestarts() {
    RestartRule rule = startRule(group.getNode(victim).getDisk().copy());
    rule.recordReport(leader, createReport(1));
    var _ =
        rule.recordIncarnations(
            List.of(Incarnation.newBuilder().setMember(leader).setNumber(1L << 40).build()));
    laggards.forEach(name -> rule.recordReport(name, createReport(1)));
    assertThat(rule.isAdmitted()).isFalse();

    rule.recordReport(holder, createReport(1));
    assertThat(rule.isAdmitted()).isTrue();
  }

  @Test
  void unsyncedCopyIsNotCounted() {
    long commandCount = group.history.getCommandCount();
    long term = group.getMember(leader).getLeaderTerm();
    List.of(leader, victim, holder)
        .forEach(name -> group.getMember(name).environment.setStalled(true));
    group.getMember(leader).propose(10);
    group.simulation.runFor(5_000);
    assertThat(group.history.getCommandCount()).isEqualTo(commandCount);

    group.getMember(holder).environment.setStalled(false);
    group.simulation.runFor(100);
    assertThat(group.history.getCommandCount()).isEqualTo(commandCount + 1);
    assertThat(group.getMember(leader).getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void fourOfFiveRestartAfterPowerLoss() {
    group.commitCommands(100);
    group.founders.forEach(name -> group.getNode(name).crash());
    followers.forEach(group::startMember);
    group.commitEverywhere(1);
  }

  @Test
  void threeOfFiveNeedTheOverride() {
    group.commitCommands(100);
    group.founders.forEach(name -> group.getNode(name).crash());
    List<String> survivors = followers.subList(0, 3);
    survivors.forEach(group::startMember);
    group.simulation.runFor(20_000);
    assertThat(survivors).allMatch(name -> group.getStatus(name).phase() == Phase.AWAITING_REPORTS);

    for (String name : survivors) {
      var _ = group.getMember(name).log.overrideRestartRule();
    }
    group.commitEverywhere(1);
  }

  @Test
  void oldDiskWithSupersededIncarnationRejoins() {
    SimulatedDisk oldDisk = group.getNode(victim).getDisk().copy();
    for (int i = 0; i < 3; i++) {
      group.getNode(victim).crash();
      group.startMember(victim);
      group.commitEverywhere(1);
    }
    group.getNode(victim).crash();
    group.getNode(victim).getDisk().restoreFrom(oldDisk);
    group.startMember(victim);
    group.commitEverywhere(1);
  }

  private RestartRule startRule(SimulatedDisk disk) {
    return new RestartRule(victim, MetadataFile.load(disk), group.simulation.getRandom(), 0);
  }

  private Report createReport(int term) {
    Membership membership = Membership.newBuilder().addAllVoters(group.founders).build();
    return Report.newBuilder()
        .setTerm(term)
        .setLatestMembership(membership)
        .setCommittedMembership(membership)
        .build();
  }
}
