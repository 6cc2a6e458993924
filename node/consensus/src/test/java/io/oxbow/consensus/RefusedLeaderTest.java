package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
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

    expectFailure(
        "member-refuses-reinstated-leader",
        () -> assertThat(outdated.getAppliedIndex()).isGreaterThanOrEqualTo(reinstatementIndex));
  }
}
