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
  @CsvSource({"4, 1, 3072, 2", "30, 8, 7168, 8", "512, 96, 17408, 8"})
  void heapAndWorkersFollowTheMachineWithinBounds(
      long memoryGibibytes, int processorCount, int expectedHeapMegabytes, String expectedWorkers) {
    long memoryBytes = memoryGibibytes << 30;
    Map<String, String> settings =
        CommitNodeSizing.addDefaults(Map.of(), memoryBytes, processorCount);

    NodeMain.checkSettings(settings);
    assertThat(settings).containsEntry("pipeline.worker_thread_count", expectedWorkers);
    assertThat(JvmOptions.forCommitNode(settings, memoryBytes, List.of()))
        .contains("-Xmx" + expectedHeapMegabytes + "m");
  }

  @Test
  void explicitSettingTakesPrecedence() {
    assertThat(CommitNodeSizing.addDefaults(Map.of("pipeline.cache_bytes", "4096"), 64L << 30, 8))
        .containsEntry("pipeline.cache_bytes", "4096");
  }
}
