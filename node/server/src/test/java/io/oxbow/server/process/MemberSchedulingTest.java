package io.oxbow.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
final class MemberSchedulingTest {
  /** The index of {@code nice} among the fields that follow the name in proc_pid_stat(5). */
  private static final int NICE_FIELD_INDEX = 16;

  @ParameterizedTest
  @CsvSource({"rocksdb:low, 10", "commit-worker-1, -20", "raft-1, -20"})
  void aScanLowersOnlyBackgroundThreads(String threadName, int minNiceValue) throws Exception {
    int expectedNiceValue = Math.max(minNiceValue, readNiceValue());
    FutureTask<Integer> scan =
        new FutureTask<>(
            () -> {
              ThreadPriority.visitThreads(
                  (name, threadId) -> {
                    if (name.strip().equals(threadName)) {
                      MemberScheduling.scheduleThread(name, threadId);
                    }
                  });
              return readNiceValue();
            });
    Thread.ofPlatform().name(threadName).start(scan);

    assertThat(scan.get()).isEqualTo(expectedNiceValue);
  }

  private static int readNiceValue() throws Exception {
    String statistics = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        statistics.substring(statistics.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
