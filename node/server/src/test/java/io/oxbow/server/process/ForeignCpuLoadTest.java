package io.oxbow.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ForeignCpuLoadTest {
  @TempDir private Path directory;

  @Test
  void onlyOtherProcessesOnAllowedCpusInARecentIntervalCount() throws IOException {
    ForeignCpuLoad load = new ForeignCpuLoad(directory, /* processorCount= */ 8);
    assertThat(sampleLoad(load, 1_000, 0, 0)).as("the first sample").isFalse();
    assertThat(sampleLoad(load, 2_000, 800, 700)).as("one foreign core").isTrue();
    assertThat(load.isLow(5_000)).as("an old sample").isFalse();
    assertThat(sampleLoad(load, 3_000, 1_600, 1_100)).as("four foreign cores").isFalse();
    assertThat(sampleLoad(load, 60_000, 1_600, 1_100)).as("a long interval").isFalse();
  }

  @Test
  void theLoadIsNotLowWithoutStatistics() {
    ForeignCpuLoad load = new ForeignCpuLoad(directory, /* processorCount= */ 8);
    load.sampleLoad(1_000);
    load.sampleLoad(2_000);

    assertThat(load.isLow(2_000)).isFalse();
  }

  private boolean sampleLoad(ForeignCpuLoad load, long nowMillis, int busyTicks, int ownTicks)
      throws IOException {
    Files.writeString(
        directory.resolve("stat"),
        "cpu  9 9 9 9 9 9 9 9\ncpu0 %d 0 0 0 0 0 0 0\ncpu32 %d 0 0 %d 5 0 0 9\n"
            .formatted(nowMillis, busyTicks, nowMillis));
    Files.writeString(
        Files.createDirectories(directory.resolve("self")).resolve("stat"),
        "7 (a) b) S 9 9 9 0 -1 4194368 77 0 0 0 %d 0 0 0 20 0\n".formatted(ownTicks));
    Files.writeString(directory.resolve("self/status"), "Name:\tjava\nCpus_allowed:\t1,000000fe\n");
    load.sampleLoad(nowMillis);
    return load.isLow(nowMillis);
  }
}
