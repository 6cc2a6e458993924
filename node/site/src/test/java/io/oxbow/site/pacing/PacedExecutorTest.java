package io.oxbow.site.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacedExecutorTest {
  private final Simulation simulation = new Simulation(1);
  private final PacedExecutor executor =
      new PacedExecutor(simulation.addNode("site-001-a", "site-001").start().getMainLoop());
  private final List<Integer> finished = new ArrayList<>();

  @Test
  void shortQueueRunsTwoTasksEachSecond() {
    submitTasks(10);
    simulation.runFor(1200);
    assertThat(finished).containsExactly(0, 1);
  }

  @Test
  void longQueueRunsFasterAndInOrder() {
    submitTasks(1000);
    simulation.runFor(120_000);
    assertThat(finished).hasSize(1000).isSorted();
  }

  private void submitTasks(int count) {
    IntStream.range(0, count).forEach(index -> executor.execute(() -> finished.add(index)));
  }
}
