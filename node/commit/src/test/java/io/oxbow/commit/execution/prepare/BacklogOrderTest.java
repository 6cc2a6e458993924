package io.oxbow.commit.execution.prepare;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.execution.prepare.BacklogOrder.Backlog;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BacklogOrderTest {
  private static final int WRITE_COUNT = 400_000;

  private final Simulation simulation = new Simulation(1);
  private final BacklogOrder order =
      new BacklogOrder(simulation.addNode("hq-1", "hq").start().getClock());
  private final List<Backlog> backlogs = new ArrayList<>();

  @BeforeEach
  void addEqualBacklogs() {
    for (int count = 0; count < 20; count++) {
      addStartedBacklog(WRITE_COUNT);
    }
  }

  @Test
  void backlogsOfSimilarLengthsAreServedInTheirOrderOfArrival() {
    backlogs.get(3).setUnsentWriteCount(WRITE_COUNT / 2);
    backlogs.get(5).setUnsentWriteCount(WRITE_COUNT * 3 / 2);

    assertThat(backlogs).isSortedAccordingTo(order.createComparator());
  }

  @Test
  void aShortBacklogGoesFirst() {
    assertThat(addStartedBacklog(WRITE_COUNT / 10)).isSameAs(findFirst());
  }

  @Test
  void aBacklogThatWouldEndAloneGoesFirst() {
    assertThat(addStartedBacklog(3 * WRITE_COUNT)).isSameAs(findFirst());
  }

  @Test
  void aMovedBacklogKeepsItsPosition() {
    Backlog moved = addStartedBacklog(WRITE_COUNT);
    moved.setAgeMillis(1_000);

    assertThat(findFirst()).isSameAs(moved);
    assertThat(moved.getAgeMillis()).isEqualTo(1_000);
  }

  @Test
  void aLinksSecondBacklogGoesLast() {
    Backlog first = backlogs.getFirst();
    first.setUnsentWriteCount(0);
    first.setUnsentWriteCount(WRITE_COUNT);

    assertThat(Collections.max(backlogs, order.createComparator())).isSameAs(first);
  }

  @Test
  void theLastBacklogGetsABlockAfterTheLongestWait() {
    Backlog last = backlogs.getLast();
    simulation.runFor(BacklogOrder.MAX_WAIT_MILLIS);
    backlogs.subList(0, backlogs.size() - 1).forEach(Backlog::recordPreparation);
    assertThat(findFirst()).isSameAs(last);

    last.recordPreparation();
    assertThat(findFirst()).isSameAs(backlogs.getFirst());
  }

  private Backlog findFirst() {
    return Collections.min(backlogs, order.createComparator());
  }

  private Backlog addStartedBacklog(int writeCount) {
    Backlog backlog = order.createBacklog();
    backlog.setUnsentWriteCount(writeCount);
    backlog.recordPreparation();
    backlogs.add(backlog);
    simulation.runFor(10);
    return backlog;
  }
}
