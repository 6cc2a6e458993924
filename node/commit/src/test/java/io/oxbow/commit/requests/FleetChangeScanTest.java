package io.oxbow.commit.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FleetChangeScanTest {
  /** The flush loop installs a checkpoint at CSN 10, and then resets a feed log that ends at 5. */
  @Test
  void changesInsideACheckpointAreNeverSkipped() {
    SimulatedNode node = new Simulation(1).addNode("hq-1", "hq");
    Metrics metrics = node.start().getMetrics();
    CommitSettings settings = CommitSettings.DEFAULTS;
    CommittedStore store = CommitState.openStore(node.getDisk(), settings.pipeline());
    store.apply(
        List.of(new Effect(RecordKey.of("global", "a"), 7, Values.fromJava(Map.of()))),
        Position.newBuilder().setCsn(10).build());
    store.flush();
    store.close();
    try (CommitState state =
            new CommitState(node.getDisk(), settings.pipeline(), settings.writeLog(), metrics);
        FeedLog feedLog = new FeedLog(node.getDisk(), settings.log(), 5)) {
      FleetChangeScan.Source source = new FleetChangeScan.Source(state, feedLog, 1, 1 << 20);

      assertThat(readChanges(source)).isInstanceOf(FleetChangeScan.AwaitsFlush.class);

      feedLog.reset(10);
      assertThat(readChanges(source))
          .isInstanceOfSatisfying(
              FleetChangeScan.Refused.class,
              refused -> assertThat(refused.refusal().code()).isEqualTo(ErrorCode.EXPIRED));
    }
  }

  private static FleetChangeScan.Result readChanges(FleetChangeScan.Source source) {
    return new FleetChangeScan(source, new FleetChangeRequest(5, null, 100, 0), 5, _ -> true)
        .readChanges();
  }
}
