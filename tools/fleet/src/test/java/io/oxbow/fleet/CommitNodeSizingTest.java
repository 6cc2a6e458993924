package io.oxbow.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.server.NodeMain;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CommitNodeSizingTest {
  @ParameterizedTest
  @CsvSource({"4, 1, 3072, 2", "30, 8, 9216, 8", "512, 96, 19456, 8"})
  void heapAndWorkersFollowTheMachineWithinBounds(
      long memoryGibibytes, int processorCount, int expectedHeapMegabytes, String expectedWorkers) {
    long memoryBytes = memoryGibibytes << 30;
    Map<String, String> settings =
        CommitNodeSizing.addDefaults(Map.of(), memoryBytes, processorCount);

    NodeMain.checkSettings(settings);
    assertThat(settings).containsEntry("pipeline.worker_thread_count", expectedWorkers);
    assertThat(
            JvmOptions.forCommitNode(settings, memoryBytes, /* hasOwnMachine= */ true, List.of()))
        .contains("-Xmx" + expectedHeapMegabytes + "m");
  }

  @ParameterizedTest
  @CsvSource({"false, 5120, 25, 60", "true, 7168, 17, 66"})
  void spareMemoryOfANodesOwnMachineGoesToTheOldGeneration(
      boolean hasOwnMachine, int heapMegabytes, int youngPercent, int markingPercent) {
    Map<String, String> settings = Map.of("pipeline.cache_bytes", Long.toString(2L << 30));

    assertThat(JvmOptions.forCommitNode(settings, 32L << 30, hasOwnMachine, List.of()))
        .contains(
            "-Xms" + heapMegabytes + "m",
            "-XX:G1NewSizePercent=" + youngPercent,
            "-XX:G1MaxNewSizePercent=" + youngPercent,
            "-XX:InitiatingHeapOccupancyPercent=" + markingPercent);
  }

  @Test
  void explicitSettingTakesPrecedence() {
    assertThat(CommitNodeSizing.addDefaults(Map.of("pipeline.cache_bytes", "4096"), 64L << 30, 8))
        .containsEntry("pipeline.cache_bytes", "4096");
  }
}
