package io.oxbow.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.admission.LeaderSelector.Candidate;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LeaderSelectorTest {
  private static final List<Candidate> FOLLOWERS =
      List.of(
          new Candidate("stalling", 30, 4_000),
          new Candidate("delayed", 8, 40_000),
          new Candidate("fast", 10, 5_000));

  private final LeaderSelector selector = new LeaderSelector();

  @Test
  void leaderHandsOverOnlyAfterALastingExcess() {
    runTicks(100, 10 + LeaderSelector.MIN_EXCESS_STALL_PERCENT - 1);
    runTicks(LeaderSelector.MIN_STALLED_TICK_COUNT - 1, 50);
    assertThat(selector.isLeaderStalled()).isFalse();

    runTicks(1, 50);
    assertThat(selector.isLeaderStalled()).isTrue();
    assertThat(selector.getSuccessorName()).isEqualTo("fast");

    runTicks(1, 10);
    assertThat(selector.isLeaderStalled()).isFalse();
  }

  private void runTicks(int tickCount, int leaderStallPercent) {
    for (int tick = 0; tick < tickCount; tick++) {
      selector.handleTick(new Candidate("leader", leaderStallPercent, 0), FOLLOWERS);
    }
  }
}
