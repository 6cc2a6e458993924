package io.oxbow.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ThreadCpuTimesTest {
  @TempDir private Path directory;

  @Test
  void sumsThreadsByNameAndKeepsTheTimeOfEndedOnes() throws IOException {
    ThreadCpuTimes times = new ThreadCpuTimes(directory);
    writeStatistics(1, "commit-worker-7", 100, 50);
    writeStatistics(2, "commit-worker-8", 20, 30);
    writeStatistics(3, "GC Thread#12", 25, 0);
    assertThat(readSeconds(times)).isEqualTo(Map.of("commit-worker", 2.0, "GC Thread", 0.25));

    Files.delete(directory.resolve("1/stat"));
    writeStatistics(2, "commit-worker-8", 120, 30);

    assertThat(readSeconds(times)).isEqualTo(Map.of("commit-worker", 3.0, "GC Thread", 0.25));
  }

  @Test
  void reportsTheRunQueueTimeUnderItsOwnLabel() throws IOException {
    writeStatistics(1, "commit-feed-3", 100, 0);
    Files.writeString(directory.resolve("1/schedstat"), "1000000000 250000000 9\n");

    assertThat(
            new ThreadCpuTimes(directory)
                .readSamples()
                .map(NodeMetrics.Value.class::cast)
                .filter(each -> each.series().labels().contains("waiting_threads")))
        .singleElement()
        .extracting(NodeMetrics.Value::value)
        .isEqualTo(0.25);
  }

  private void writeStatistics(int threadId, String name, int userTicks, int systemTicks)
      throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve(Integer.toString(threadId))).resolve("stat"),
        "%d (%s) S 9 9 9 0 -1 4194368 77 0 0 0 %d %d 0 0 20 0\n"
            .formatted(threadId, name, userTicks, systemTicks));
  }

  private static Map<String, Double> readSeconds(ThreadCpuTimes times) {
    return times
        .readSamples()
        .map(NodeMetrics.Value.class::cast)
        .collect(
            Collectors.toMap(each -> each.series().labels().getLast(), NodeMetrics.Value::value));
  }
}
