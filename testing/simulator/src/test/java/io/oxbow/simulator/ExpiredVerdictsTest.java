package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpiredVerdictsTest {
  private static final long RETENTION_MILLIS = 10_000;
  private static final long WAIT_MILLIS = 4000;

  private final NodePair pair = new NodePair(1, new SimulatedDisk(1), new SimulatedDisk(2));

  @Test
  void listWaitsForTheNextVerdictWhenAllEarlierOnesHaveExpired() {
    pair.createFleet(createSettings());
    submitNoop(1);
    pair.simulation.runFor(2 * RETENTION_MILLIS);
    long startMillis = pair.simulation.getNowMillis();

    assertThat(listVerdicts()).isEmpty();
    assertThat(pair.simulation.getNowMillis() - startMillis)
        .isGreaterThanOrEqualTo(WAIT_MILLIS - 1);

    submitNoop(2);
    assertThat(listVerdicts()).extracting(WriteStatus::sequence).containsExactly(2L);
  }

  private void submitNoop(long sequence) {
    pair.submitWrite(pair.siteNode, WriteRequest.createCall("s", sequence, "noop", Map.of()));
  }

  private List<WriteStatus> listVerdicts() {
    return pair.sendRequest(
        responder ->
            pair.siteNode.listVerdicts(NodePair.CONTEXT, "s", 0, 10, WAIT_MILLIS, responder));
  }

  static CommitSettings createSettings() {
    CommitSettings defaults = CommitSettings.DEFAULTS;
    return new CommitSettings(
        defaults.log(),
        defaults.writeLog(),
        defaults.admission(),
        defaults.pipeline(),
        defaults.feed(),
        defaults.snapshot(),
        new RetentionSettings(
            RETENTION_MILLIS, RETENTION_MILLIS, RETENTION_MILLIS, RETENTION_MILLIS, 1000, 2000),
        defaults.requests(),
        defaults.consensus(),
        defaults.link(),
        defaults.digest(),
        defaults.backup());
  }
}
