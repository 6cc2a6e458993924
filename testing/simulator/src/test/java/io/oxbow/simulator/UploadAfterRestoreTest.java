package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.site.node.SiteNode;
import io.oxbow.witness.WitnessSettings;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Execution takes no simulated time, so the tests count the replays that precede an upload. */
final class UploadAfterRestoreTest {
  private static final int WRITE_COUNT = 10;

  /** Takes 1,200,000 steps, after which a node pauses for 2 ms. It reads no record. */
  private static final String REGISTRATION =
      """
      {"definition": {"name": "costly",
        "let": {"days": "utc_days('2027-01-01T00:00:00Z', '2028-10-01T00:00:00Z')"},
        "check": "days.all(a, days.all(b, b != ''))"}}
      """;

  private WitnessedFleet steps;
  private RecoveryCluster fleet;

  @BeforeEach
  void cutSiteWithCostlyTail(@TempDir Path directory) {
    steps = new WitnessedFleet(directory, CommitSettings.DEFAULTS, WitnessSettings.DEFAULTS);
    fleet = steps.fleet;
    fleet.commitWrite(
        steps.getMember(),
        WriteRequest.createCall("setup", 1, "register_procedure", Values.fromJson(REGISTRATION)));
    assertThat(steps.waitForCommonStock()).isEqualTo(100);
    fleet.cutSite(SITE);
    // A link that has not timed out yet would take the writes before the heal.
    fleet.simulation.runFor(10_000);
    for (int sequence = 1; sequence <= WRITE_COUNT; sequence++) {
      fleet.submitWrite(NODE_A, WriteRequest.createCall("batch", sequence, "costly", Map.of()), 0);
    }
    steps.addStock(steps.getMember(), 1);
  }

  @Test
  void uploadAfterACutStartsBeforeTheTailIsReplayed() {
    assertThat(healAndCountReplaysBeforeUpload()).isLessThan(WRITE_COUNT);
  }

  @Test
  void uploadAfterARestoreStartsBeforeTheTailIsReplayed() {
    assertThat(steps.destroyAndRestoreGroup(steps.takeBackup()).isExact()).isTrue();
    steps.waitUntilProtected();

    assertThat(healAndCountReplaysBeforeUpload()).isLessThan(WRITE_COUNT);
  }

  /** Also requires that the tail commits. */
  private long healAndCountReplaysBeforeUpload() {
    long initialReplayCount = getReplayCount();
    long initialUploadCount = getUploadCount();
    // The replay must outlast the set-up of the upload link.
    for (String node : SimulatedCluster.getNodeNames(SITE)) {
      for (String member : fleet.cluster.getMemberNames()) {
        fleet.simulation.getNetwork().setDelayMillis(node, member, 0);
      }
    }
    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runUntil(
        () -> getUploadCount() > initialUploadCount, RecoveryCluster.TIMEOUT_MILLIS);
    long replayCount = getReplayCount() - initialReplayCount;
    assertThat(steps.waitForCommonStock()).isEqualTo(101);
    return replayCount;
  }

  private long getUploadCount() {
    return fleet.simulation.getCounterTotal("site_uploaded_writes");
  }

  private long getReplayCount() {
    SiteNode node = (SiteNode) fleet.cluster.findService(NODE_A);
    return node.readPublishedView().view().getCounters().replayCount();
  }
}
