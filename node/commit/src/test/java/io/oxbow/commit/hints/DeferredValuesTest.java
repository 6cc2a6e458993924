package io.oxbow.commit.hints;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeferredValuesTest {
  /** Batches are then due 100 CSNs ahead, and two of {@link #BATCH_BYTES} fit. */
  private static final int MAX_DECODED_BYTES = 51_200;

  private static final int BATCH_BYTES = 50_000;

  private final Simulation simulation = new Simulation(1);
  private final Environment environment = simulation.addNode("hq-1", "hq").start();
  private final List<Long> releasedCsns = new ArrayList<>();
  private long appliedCsn;
  private final DeferredValues deferred =
      new DeferredValues(
          environment.getClock(),
          environment.getMainLoop(),
          () -> appliedCsn,
          MAX_DECODED_BYTES,
          Metrics.DISCARDING);

  @Test
  void aLaggingMemberKeepsTheBatchesThatItNeedsNext() {
    List.of(1_000L, 2_000L, 3_000L).forEach(this::deferBatch);
    applyThrough(899);
    assertThat(releasedCsns).isEmpty();

    applyThrough(900);
    assertThat(releasedCsns).containsExactly(1_000L);

    deferBatch(4_000);
    applyThrough(5_000);
    assertThat(releasedCsns).containsExactly(1_000L, 2_000L, 4_000L);
  }

  @Test
  void batchesThatAreNeverReachedFreeTheirMemory() {
    List.of(1L << 45, 1L << 46).forEach(this::deferBatch);
    simulation.runFor(61_000);
    deferBatch(1_000);
    applyThrough(1L << 46);

    assertThat(releasedCsns).containsExactly(1_000L);
  }

  private void deferBatch(long csn) {
    deferred.deferBatch(csn, BATCH_BYTES, () -> releasedCsns.add(csn));
  }

  private void applyThrough(long csn) {
    appliedCsn = csn;
    simulation.runFor(100);
  }
}
