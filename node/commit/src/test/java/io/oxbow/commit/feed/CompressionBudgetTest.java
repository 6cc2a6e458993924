package io.oxbow.commit.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Clock;
import io.oxbow.testkit.Simulation;
import org.junit.jupiter.api.Test;

final class CompressionBudgetTest {
  private final Simulation simulation = new Simulation(1);
  private final Clock clock = simulation.addNode("hq-1", "hq").start().getClock();
  private final CompressionBudget budget = new CompressionBudget(clock);

  @Test
  void aFrameBeyondTheLimitIsNotCompressed() {
    for (int count = 0; count < CompressionBudget.MAX_RUNNING_COUNT; count++) {
      assertThat(budget.tryAcquire()).isTrue();
    }
    assertThat(budget.tryAcquire()).isFalse();

    budget.release();
    assertThat(budget.tryAcquire()).isTrue();
  }

  @Test
  void noFrameIsCompressedWhileTheLoopIsLate() {
    budget.recordLoopTask(clock.getMonotonicMillis() - CompressionBudget.MAX_LOOP_DELAY_MILLIS);
    assertThat(budget.tryAcquire()).isTrue();

    budget.recordLoopTask(clock.getMonotonicMillis() - 2 * CompressionBudget.MAX_LOOP_DELAY_MILLIS);
    assertThat(budget.tryAcquire()).isFalse();

    simulation.runFor(2 * CompressionBudget.OVERLOAD_MILLIS);
    assertThat(budget.tryAcquire()).isTrue();
  }
}
