package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The import "first" has claimed the call "a" at headquarters. */
final class ImportClaimExpiryTest {
  private static final long RETENTION_MILLIS = ImportLedger.RETENTION.toMillis();

  private final NodePair pair = new NodePair(1, new SimulatedDisk(1), new SimulatedDisk(2));
  private long sequence;

  @BeforeEach
  void claimCall() {
    pair.createFleet(CommitSettings.DEFAULTS);
    callLedger(pair.commitNode, ImportLedger.CLAIM, "first", "a");
    // A claim's age counts from its flush.
    pair.simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
  }

  @AfterEach
  void closeNodes() {
    pair.close();
  }

  @Test
  void wallClocksThatAreAheadExpireNoClaim() {
    pair.simulation.getNodes().forEach(node -> node.jumpWallClock(2 * RETENTION_MILLIS));
    callLedger(pair.siteNode, ImportLedger.CLAIM, "second", "b");
    pair.simulation.runFor(10_000);

    assertThat(isClaimed("a")).isTrue();
  }

  @Test
  void claimExpiresAfterTheRetention() {
    skipTime(RETENTION_MILLIS * 9 / 10);
    assertThat(isClaimed("a")).isTrue();
    callLedger(pair.commitNode, ImportLedger.CLAIM, "second", "b");

    skipTime(RETENTION_MILLIS / 5);

    assertThat(isClaimed("a")).isFalse();
    assertThat(isClaimed("b")).isTrue();
  }

  private void skipTime(long millis) {
    pair.simulation.getNodes().forEach(node -> node.pause());
    pair.simulation.runFor(millis);
    pair.simulation.getNodes().forEach(node -> node.resume());
    pair.simulation.runFor(10_000);
  }

  private boolean isClaimed(String hash) {
    WriteStatus verdict = callLedger(pair.commitNode, ImportLedger.CHECK, "other", hash);
    return !Values.toJavaMap(verdict.detail()).get("unfinished").equals(List.of());
  }

  private WriteStatus callLedger(NodeService node, String action, String importId, String hash) {
    Map<String, ?> arguments =
        Map.of(
            "action",
            action,
            "import_id",
            importId,
            "first_sequence",
            1,
            "calls",
            List.of(Map.of("hash", hash, "sequence", 1)));
    return pair.submitWrite(
        node, WriteRequest.createCall("session-" + ++sequence, 1, ImportLedger.NAME, arguments));
  }
}
