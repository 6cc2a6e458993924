package io.oxbow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BatchGateTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<BatchGate.Permit> permits = new ArrayList<>();
  private final BatchGate gate = new BatchGate(new ManualLoop(timers), 2);

  @Test
  void eachPermitOpensOneFurtherBatchWhetherReleasedOrExpired() {
    for (int index = 0; index < 5; index++) {
      gate.addBatch("ana", permits::add);
    }
    assertThat(permits).hasSize(2);

    permits.get(0).release();
    timers.get(0).run();
    assertThat(permits).hasSize(3);

    timers.get(1).run();
    permits.get(1).release();
    assertThat(permits).hasSize(4);
  }

  @Test
  void principalsTakeTurns() {
    List<String> opened = new ArrayList<>();
    for (String principal : List.of("ana", "ana", "ana", "ana", "ana", "bo")) {
      gate.addBatch(principal, _ -> opened.add(principal));
    }
    timers.get(0).run();
    timers.get(1).run();

    assertThat(opened).containsExactly("ana", "ana", "ana", "bo");
  }
}
