package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ExceptionScanTest {
  @Test
  void fleetWideScanShowsNoCsnAboveOneThatItMissed() {
    List<Long> csns = new ArrayList<>();
    ExceptionScan scan = new ExceptionScan(List.of("a", "b"), 0, entry -> csns.add(entry.getCsn()));

    scan.runStep(
        new FixedStateView(List.of(createRecord("a", 2), createRecord("b", 1))), _ -> null, 10);
    List<Effect> laterRecords =
        List.of(
            createRecord("a", 2), createRecord("a", 3), createRecord("b", 1), createRecord("b", 4));

    assertThat(scan.runStep(new FixedStateView(laterRecords), _ -> null, 10)).isTrue();
    assertThat(csns).containsExactly(2L, 1L);
  }

  private static Effect createRecord(String replicaSet, long csn) {
    return new Effect(new SetRecords(replicaSet).createExceptionKey(csn), csn, new byte[1]);
  }
}
