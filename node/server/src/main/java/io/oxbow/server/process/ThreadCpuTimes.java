package io.oxbow.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sums the CPU time of the process's threads by name, without the numbers that end a name. It reads
 * Linux's statistics, which also cover the threads of the JVM and of RocksDB, and keep 15
 * characters of a name. A thread's time between the last sample and its end is not counted. Not
 * thread-safe.
 */
final class ThreadCpuTimes {
  private static final double TICKS_PER_SECOND = 100;

  /** The fields {@code comm}, {@code utime} and {@code stime} of proc_pid_stat(5). */
  private static final Pattern STATISTICS =
      Pattern.compile("\\d+ \\((.*?)[-# \\d]*\\) \\S(?: -?\\d+){10} (\\d+) (\\d+) ");

  private final Path taskDirectory;
  private final Map<String, Long> ticksByGroup = new HashMap<>();
  private Map<String, Long> ticksByThreadId = Map.of();

  ThreadCpuTimes(Path taskDirectory) {
    this.taskDirectory = taskDirectory;
  }

  Stream<NodeMetrics.Sample> readSamples() {
    Map<String, Long> previousTicks = ticksByThreadId;
    ticksByThreadId = new HashMap<>();
    for (String threadId :
        Objects.requireNonNullElse(taskDirectory.toFile().list(), new String[0])) {
      Matcher fields = STATISTICS.matcher(readStatistics(threadId));
      if (fields.lookingAt()) {
        long ticks = Long.parseLong(fields.group(2)) + Long.parseLong(fields.group(3));
        ticksByThreadId.put(threadId, ticks);
        ticksByGroup.merge(
            fields.group(1),
            Math.max(0, ticks - previousTicks.getOrDefault(threadId, 0L)),
            Long::sum);
      }
    }
    return ticksByGroup.entrySet().stream()
        .map(
            group ->
                new NodeMetrics.Value(
                    new NodeMetrics.Series(
                        "thread_cpu_seconds",
                        "CPU time of the threads with one name",
                        /* isCounter= */ true,
                        List.of("threads", group.getKey())),
                    group.getValue() / TICKS_PER_SECOND));
  }

  /** Returns an empty text if the thread has ended. */
  private String readStatistics(String threadId) {
    try {
      return Files.readString(taskDirectory.resolve(threadId).resolve("stat"), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
