package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What the members conclude from a peer's silence, and the elections that follow. */
class SilentMemberTest {
  private final TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);

  @Test
  void pausedFollowerIsSilentAndLaggingUntilItResumes() {
    List<String> followers = group.getFollowers();
    String paused = followers.getFirst();
    group.getNode(paused).pause();
    group.commitCommands(1);

    group.simulation.runFor(750);
    assertThat(group.getStatus(followers.getLast()).silentMembers()).containsExactly(paused);
    assertThat(group.getStatus(followers.getLast()).laggingPeers()).containsExactly(paused);

    group.getNode(paused).resume();
    group.simulation.runFor(400);
    for (String name : group.founders) {
      assertThat(group.getStatus(name).silentMembers()).isEmpty();
      assertThat(group.getStatus(name).laggingPeers()).isEmpty();
    }
  }

  @Test
  void leaderThatOnlyAMinorityCannotHearIsNotSilent() {
    String leader = group.awaitLeader().getName();
    List<String> cutFollowers = group.getFollowers().subList(0, 2);
    cutFollowers.forEach(name -> group.simulation.getNetwork().cut(name, leader));

    for (int step = 0; step < 100; step++) {
      group.simulation.runFor(100);
      assertThat(group.founders).allMatch(name -> group.getStatus(name).silentMembers().isEmpty());
    }
    assertThat(countElections()).isOne();
  }

  @Test
  void pausesBelowTheLeaderTimeoutCauseOneElectionInThirtySeconds() {
    for (int pauseIndex = 0; pauseIndex < 10; pauseIndex++) {
      String leader = group.awaitLeader().getName();
      group.getNode(leader).pause();
      group.simulation.runFor(800);
      group.getNode(leader).resume();
      group.simulation.runFor(2_000);
    }

    assertThat(countElections()).isEqualTo(2);
  }

  @Test
  void namedSuccessorWinsTheElection() {
    for (int index = 0; index < 4; index++) {
      TestMember leader = group.awaitLeader();
      String successor = group.getFollowers().get(index);
      group.simulation.runFor(4_000);

      leader.log.resignLeadership(leader.getLeaderTerm(), successor, "the test asks for it");
      group.simulation.runFor(50);

      assertThat(group.findLeader().orElseThrow().getName()).isEqualTo(successor);
    }
  }

  @Test
  void successorWithAShorterLogDelaysTheElectionBriefly() {
    // A member that has voted does not stand for a leader timeout.
    group.simulation.runFor(1_000);
    TestMember leader = group.awaitLeader();
    String successor = group.getFollowers().getFirst();
    group.simulation.getNetwork().cut(successor, leader.getName());
    group.commitCommands(1);

    leader.log.resignLeadership(leader.getLeaderTerm(), successor, "the test asks for it");
    group.simulation.runFor(250);

    assertThat(group.findLeader().orElseThrow().getName()).isNotIn(successor, leader.getName());
  }

  /** A split vote would take a further term, and a further 300 ms. */
  @Test
  void simultaneousCandidatesDoNotSplitTheVote() {
    for (long seed = 1; seed <= 100; seed++) {
      TestGroup seededGroup = TestGroup.startFive(seed, SMALL_LIMITS);
      TestMember leader = seededGroup.awaitLeader();
      long term = leader.getLeaderTerm();
      seededGroup.getNode(leader.getName()).crash();

      assertThat(seededGroup.awaitLeader().getLeaderTerm()).as("seed %d", seed).isEqualTo(term + 1);
    }
  }

  private long countElections() {
    return group.simulation.getCounterTotal("consensus_elections_won");
  }
}
