package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Members whose state machine or Raft loop stops, while their links stay open. */
class MemberHealthTest {
  private final TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
  private final TestMember leader = group.awaitLeader();

  @Test
  void leaderThatStopsExecutingIsDeposed() {
    leader.setAcknowledging(false);
    group.commitCommands(100);

    group.simulation.runFor(2_500);

    assertThat(leader.log.getHealth()).isEqualTo(MemberHealth.LAGGING);
    assertThat(group.findLeader().orElseThrow()).isNotSameAs(leader);
  }

  @Test
  void laggingLeaderStaysIfTheOthersAreNoQuorum() {
    long term = leader.getLeaderTerm();
    group.getFollowers().subList(0, 2).forEach(name -> group.getNode(name).crash());
    leader.setAcknowledging(false);
    group.commitCommands(100);

    group.simulation.runFor(10_000);

    assertThat(leader.log.getHealth()).isEqualTo(MemberHealth.LAGGING);
    assertThat(leader.getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void memberWhoseRaftLoopWaitsForItsDiskIsBlocked() {
    TestMember follower = group.getMember(group.getFollowers().getFirst());
    group.getNode(follower.getName()).setDiskBlocked(true);
    // The Raft loop itself syncs the next term.
    group.getNode(leader.getName()).crash();

    group.simulation.runUntil(() -> follower.log.getHealth() == MemberHealth.BLOCKED, 4_000);

    group.getNode(follower.getName()).setDiskBlocked(false);
    group.simulation.runUntil(
        () -> follower.log.getHealth() == MemberHealth.HEALTHY, TIMEOUT_MILLIS);
  }
}
