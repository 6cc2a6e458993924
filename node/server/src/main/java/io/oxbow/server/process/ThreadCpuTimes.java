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
 * Sums the CPU time and the run queue time of the process's threads by name, without the numbers
 * that end a name. It reads Linux's statistics, which also cover the threads of the JVM and of
 * RocksDB, and keep 15 characters of a name. A thread's time between the last sample and its end is
 * not counted. Not thread-safe.
 */
final class ThreadCpuTimes {
  private static final double TICKS_PER_SECOND = 100;

  /** The fields {@code comm}, {@code utime} and {@code stime} of proc_pid_stat(5). */
  private static final Pattern STATISTICS =
      Pattern.compile("\\d+ \\((.*?)[-# \\d]*\\) \\S(?: -?\\d+){10} (\\d+) (\\d+) ");

  /** The second field of {@code schedstat}. */
  private static final Pattern RUN_QUEUE_NANOS = Pattern.compile("\\d+ (\\d+) ");

  private final Path taskDirectory;
  private final GroupedTime cpuTime =
      new GroupedTime(
          "thread_cpu_seconds",
          "threads",
          "CPU time of the threads with one name",
          TICKS_PER_SECOND);
  private final GroupedTime runQueueTime =
      new GroupedTime(
          "thread_run_queue_seconds",
          "waiting_threads",
          "The time for which those threads waited for a CPU",
          1e9);

  /** One of the kernel's counters, summed by the threads' name. */
  private static final class GroupedTime {
    private final String name;
    private final String label;
    private final String description;
    private final double unitsPerSecond;
    private final Map<String, Long> unitsByGroup = new HashMap<>();
    private Map<String, Long> previousUnitsByThreadId = Map.of();
    private Map<String, Long> unitsByThreadId = new HashMap<>();

    GroupedTime(String name, String label, String description, double unitsPerSecond) {
      this.name = name;
      this.label = label;
      this.description = description;
      this.unitsPerSecond = unitsPerSecond;
    }

    void addThread(String threadId, String group, long units) {
      unitsByThreadId.put(threadId, units);
      unitsByGroup.merge(
          group,
          Math.max(0, units - previousUnitsByThreadId.getOrDefault(threadId, 0L)),
          Long::sum);
    }

    Stream<NodeMetrics.Sample> finishSamples() {
      previousUnitsByThreadId = unitsByThreadId;
      unitsByThreadId = new HashMap<>();
      return unitsByGroup.entrySet().stream()
          .map(
              group ->
                  new NodeMetrics.Value(
                      new NodeMetrics.Series(
                          name, description, /* isCounter= */ true, List.of(label, group.getKey())),
                      group.getValue() / unitsPerSecond));
    }
  }

  ThreadCpuTimes(Path taskDirectory) {
    this.taskDirectory = taskDirectory;
  }

  Stream<NodeMetrics.Sample> readSamples() {
    for (String threadId :
        Objects.requireNonNullElse(taskDirectory.toFile().list(), new String[0])) {
      Matcher fields = STATISTICS.matcher(readStatistics(threadId, "stat"));
      if (fields.lookingAt()) {
        long ticks = Long.parseLong(fields.group(2)) + Long.parseLong(fields.group(3));
        cpuTime.addThread(threadId, fields.group(1), ticks);
        Matcher runQueue = RUN_QUEUE_NANOS.matcher(readStatistics(threadId, "schedstat"));
        if (runQueue.lookingAt()) {
          runQueueTime.addThread(threadId, fields.group(1), Long.parseLong(runQueue.group(1)));
        }
      }
    }
    return Stream.concat(cpuTime.finishSamples(), runQueueTime.finishSamples());
  }

  /** Returns an empty text if the thread has ended. */
  private String readStatistics(String threadId, String fileName) {
    try {
      return Files.readString(taskDirectory.resolve(threadId).resolve(fileName), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
