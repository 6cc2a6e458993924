package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A member whose catalog is outdated refuses the links of its leader. */
class RefusedLeaderTest {
  /** The cut stands for the refusal, which ends only when the member applies the reinstatement. */
  @Test
  void memberThatMissedReinstatementOfLeaderCatchesUp() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(1);
    TestMember outdated = group.getMember(group.getFollowers().getFirst());
    group.simulation.getNetwork().cut(outdated.getName(), group.awaitLeader().getName());
    group.commitCommands(1);
    long reinstatementIndex = group.history.getLastIndex();

    group.simulation.runFor(TIMEOUT_MILLIS);

    assertThat(outdated.getAppliedIndex()).isGreaterThanOrEqualTo(reinstatementIndex);
    assertThat(group.simulation.getCounterTotal("consensus_elections_won")).isEqualTo(2);
  }

  @Test
  void electionsBackOffIfNoMemberReachesAllOthers() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    for (int index = 0; index < group.founders.size(); index++) {
      group
          .simulation
          .getNetwork()
          .cut(group.founders.get(index), group.founders.get((index + 1) % group.founders.size()));
    }
    group.simulation.runFor(600_000);
    long electionCount = group.simulation.getCounterTotal("consensus_elections_won");

    group.simulation.runFor(600_000);

    assertThat(electionCount).isLessThanOrEqualTo(12);
    assertThat(group.simulation.getCounterTotal("consensus_elections_won"))
        .isLessThanOrEqualTo(electionCount + 3);
    group.commitCommands(1);
  }
}
