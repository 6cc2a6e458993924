package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MissingSegmentTest extends SessionTestBase {
  private static final int TENTATIVE_WRITE_COUNT = 150;

  /** Uploading the later segments would move the committed vector past the missing writes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void replicatedWritesSurviveTheLossOfOneNodesOldestSegment(int committedWriteCount) {
    assertRepairAfterDeletion(committedWriteCount, paths -> List.of(paths.getFirst()));
  }

  @Test
  void lossOfTheNewestSegmentIsRepaired() {
    assertRepairAfterDeletion(100, paths -> List.of(paths.getLast()));
  }

  @Test
  void lossOfAllSegmentsIsRepaired() {
    assertRepairAfterDeletion(0, paths -> paths);
  }

  private void assertRepairAfterDeletion(
      int committedWriteCount, UnaryOperator<List<String>> pathSelector) {
    SiteSettings settings =
        Stream.generate(new RandomSettings(new SplittableRandom(1))::drawSiteSettings)
            .filter(drawn -> drawn.logRetentionBytes() < 16 << 10)
            .findFirst()
            .orElseThrow();
    cluster = ScriptedScanner.startCluster(settings, CommitSettings.DEFAULTS);
    scanner = new ScriptedScanner(cluster);
    int writeCount = committedWriteCount + TENTATIVE_WRITE_COUNT;
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      if (sequence == committedWriteCount + 1) {
        isolateNodes(SITE_NODES);
      }
      assertThat(scanner.logWrite(NODE_A, createReceipt("s", sequence, 1)).singleDisk()).isFalse();
    }
    SimulatedNode node = cluster.getSimulation().getNode(NODE_A);
    cluster.getCsnMonitor().recordDiskLoss(NODE_A);
    node.kill();
    List<String> segmentPaths =
        node.getDisk().getFileSizes("tentative-log/0").keySet().stream()
            .filter(path -> path.endsWith(".log"))
            .toList();
    pathSelector.apply(segmentPaths).forEach(node.getDisk()::delete);

    cluster.startNode(NODE_A);
    cluster.getSimulation().runFor(5000);
    SimulatedCluster.COMMIT_NODES.forEach(
        member -> cluster.getSimulation().getNetwork().heal(NODE_A, member));
    cluster.getSimulation().runFor(10_000);
    healNetwork();

    assertThat(readStock(COMMIT_NODE)).isEqualTo((long) writeCount);
    assertThat(node.getMetrics().getCount("site_repairs")).isEqualTo(1);
  }
}
