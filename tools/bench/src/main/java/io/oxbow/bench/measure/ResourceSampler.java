package io.oxbow.bench.measure;

import io.oxbow.bench.measure.Measurements.ResourceUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Samples the CPU time and the peak resident memory of processes from {@code /proc}, on a thread of
 * its own. A process that is killed keeps its last sample. Thread-safe.
 */
public final class ResourceSampler implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 2;
  private static final double CLOCK_TICKS_PER_SECOND = 100;

  /** The index of utime in /proc/PID/stat, counted from the field after the command name. */
  private static final int USER_TIME_INDEX = 11;

  private record Sample(String role, double cpuSeconds, long peakRssBytes) {}

  private final Supplier<Map<Long, String>> rolesByProcessId;
  private final Map<Long, Sample> latestSamples = new HashMap<>();
  private final Map<Long, Double> initialCpuSeconds = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  public ResourceSampler(Supplier<Map<Long, String>> rolesByProcessId) {
    this.rolesByProcessId = rolesByProcessId;

    var _ =
        timer.scheduleWithFixedDelay(
            this::sampleProcesses, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Starts counting CPU time from now. The memory peak still covers each process's whole life. */
  public synchronized void resetCpuTime() {
    sampleProcesses();
    latestSamples.forEach((id, sample) -> initialCpuSeconds.put(id, sample.cpuSeconds()));
  }

  /** Returns each role's use so far. */
  public synchronized Map<String, ResourceUse> measureUse() {
    sampleProcesses();
    Map<String, ResourceUse> useByRole = new TreeMap<>();
    latestSamples.forEach(
        (id, sample) -> {
          double cpuSeconds = sample.cpuSeconds() - initialCpuSeconds.getOrDefault(id, 0.0);
          useByRole.merge(
              sample.role(),
              new ResourceUse(cpuSeconds, sample.peakRssBytes()),
              ResourceUse::mergeUse);
        });
    return useByRole;
  }

  /** Returns the highest peak among the running processes of {@code role}, as last sampled. */
  public synchronized long getRunningPeakRssBytes(String role) {
    return rolesByProcessId.get().keySet().stream()
        .map(latestSamples::get)
        .filter(sample -> sample != null && sample.role().equals(role))
        .mapToLong(Sample::peakRssBytes)
        .max()
        .orElse(0);
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private synchronized void sampleProcesses() {
    rolesByProcessId.get().forEach(this::sampleProcess);
  }

  private void sampleProcess(long processId, String role) {
    Path directory = Path.of("/proc", Long.toString(processId));
    try {
      String stat = Files.readString(directory.resolve("stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      long ticks =
          Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[USER_TIME_INDEX + 1]);
      for (String line : Files.readAllLines(directory.resolve("status"))) {
        if (line.startsWith("VmHWM:")) {
          long peakRssBytes = Long.parseLong(line.replaceAll("\\D", "")) << 10;
          latestSamples.put(
              processId, new Sample(role, ticks / CLOCK_TICKS_PER_SECOND, peakRssBytes));
        }
      }
    } catch (IOException _) {
      // The process ended after it was listed.
    }
  }
}
