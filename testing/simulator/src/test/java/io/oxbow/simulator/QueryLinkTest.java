package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QueryLinkTest extends SessionTestBase {
  /** One round trip is within a query's timeout; the link's set-up and a round trip are not. */
  @Test
  void overlappingQueriesAreAnsweredOnceASlowLinkHasOpened() {
    startCluster(CommitSettings.DEFAULTS);
    Simulation simulation = cluster.getSimulation();
    for (String member : SimulatedCluster.COMMIT_NODES) {
      simulation.getNetwork().setDelayMillis(NODE_A, member, 900);
    }
    RecordKey key = RecordKey.of(PARTITION, "stock/A");
    List<Boolean> servedFlags = new ArrayList<>();

    for (int readCount = 0; readCount < 60; readCount++) {
      cluster.<RecordResult>sendRequest(
          NODE_A,
          30_000,
          (service, responder) ->
              service.getRecord(scanner.getContext(), key, ReadView.LATEST, responder),
          answer -> servedFlags.add(answer.value() != null));
      simulation.runFor(250);
    }
    simulation.runUntil(() -> servedFlags.size() == 60, 30_000);

    assertThat(servedFlags.subList(30, 60)).containsOnly(true);
  }
}
