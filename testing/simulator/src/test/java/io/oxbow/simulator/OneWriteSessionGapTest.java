package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.runtime.Channel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two writes without a session have expired into one page. The backup has the first, and a gap
 * loses the second.
 */
final class OneWriteSessionGapTest extends RecoveryTestBase {
  private static final long EXPIRY_MILLIS = 20_000;

  @BeforeEach
  void expireSessions(@TempDir Path archive, @TempDir Path laterBackup) {
    startFleetWithArchive(
        archive, Map.of("retention", new RetentionSettings(3000, 3000, 3000, 3000, 100, 8)));
    fleet.commitWrite(NODE_A, createReceipt(formatId(1), 1, 1));
    fleet.simulation.runFor(EXPIRY_MILLIS);
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.commitWrite(NODE_A, createReceipt(formatId(0xabc), 1, 10));
    fleet.simulation.runFor(EXPIRY_MILLIS);
  }

  @Test
  void heldWriteRunsOnce() {
    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(111);
    assertThat(listWrites()).containsExactly("unknown " + formatId(0xabc) + " 1");
  }

  @Test
  void writeThatNoNodeHoldsIsListed() {
    network.interceptMessages(Channel.RETAINED_WRITES, (_, _) -> {});
    for (String node : SimulatedCluster.getNodeNames(SITE)) {
      fleet.wipeNode(node);
      fleet.startNodes(List.of(node));
      fleet.simulation.runFor(10_000);
    }

    recoverGroup(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(101);
    assertThat(listWrites()).containsExactly("unknown " + formatId(0xabc) + " 1");
  }

  private static String formatId(long number) {
    return OneWriteSessions.formatId(new byte[OneWriteSessions.SERIES_BYTES], number);
  }
}
