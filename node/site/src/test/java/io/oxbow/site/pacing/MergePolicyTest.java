package io.oxbow.site.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long TICK_MILLIS = 150;

  /** A block may arrive just before a tick, so two ticks can be as little as 150 ms after it. */
  @Test
  void streamTimeoutCountsOnlyTicksWithoutABlock() {
    MergePolicy policy = new MergePolicy();
    assertThat(policy.checkInsertionDue(2000, 20_000)).isFalse();

    policy.handleTick(TICK_MILLIS);
    policy.handleTick(TICK_MILLIS);
    assertThat(policy.checkInsertionDue(2000, 20_000)).isFalse();

    policy.handleTick(TICK_MILLIS);
    assertThat(policy.checkInsertionDue(2000, 20_000)).isTrue();
  }
}
