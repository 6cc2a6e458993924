package io.oxbow.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Tells whether other processes leave most of this one's CPUs alone. Only then may a thread run in
 * Linux's idle class: otherwise it would starve, and each safepoint would wait for it. Thread-safe.
 */
final class ForeignCpuLoad {
  /** Leaves room for a network that runs in other processes. */
  private static final double MAX_FOREIGN_SHARE = 0.35;

  private static final long MIN_SAMPLE_MILLIS = 300;

  /** A longer interval says nothing about the present. */
  private static final long MAX_SAMPLE_MILLIS = 2_000;

  private static final long MILLIS_PER_TICK = 10;

  /** The fields user, nice, system, irq and softirq in a CPU's line of proc_stat(5). */
  private static final int[] BUSY_FIELD_INDEXES = {1, 2, 3, 6, 7};

  /** The fields utime and stime among those that follow the name in proc_pid_stat(5). */
  private static final int[] OWN_FIELD_INDEXES = {11, 12};

  private static final String ALLOWED_CPUS_PREFIX = "Cpus_allowed:";
  private static final Pattern CPU_LINE = Pattern.compile("^cpu(\\d+) .*", Pattern.MULTILINE);

  private final Path procDirectory;
  private final int processorCount;
  private long foreignTicks;
  private volatile long sampleMillis = Long.MIN_VALUE / 2;
  private volatile boolean isLow;

  ForeignCpuLoad(Path procDirectory, int processorCount) {
    this.procDirectory = procDirectory;
    this.processorCount = processorCount;
  }

  /** Returns false without a recent sample. */
  boolean isLow(long nowMillis) {
    return isLow && nowMillis - sampleMillis <= MAX_SAMPLE_MILLIS;
  }

  /** Takes a sample if one is due. It reads three files. */
  synchronized void sampleLoad(long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (elapsedMillis < MIN_SAMPLE_MILLIS) {
      return;
    }
    long previousTicks = foreignTicks;
    try {
      String own = readFile("self/stat");
      foreignTicks =
          readBusyTicks() - sumFields(own.substring(own.lastIndexOf(')') + 2), OWN_FIELD_INDEXES);
      isLow =
          elapsedMillis <= MAX_SAMPLE_MILLIS
              && (foreignTicks - previousTicks) * MILLIS_PER_TICK
                  < MAX_FOREIGN_SHARE * processorCount * elapsedMillis;
    } catch (IOException _) {
      // The system has no /proc, and no idle class either.
      isLow = false;
    }
    sampleMillis = nowMillis;
  }

  /** Counts only the CPUs that this process may use. */
  private long readBusyTicks() throws IOException {
    BigInteger allowedCpus =
        readFile("self/status")
            .lines()
            .filter(line -> line.startsWith(ALLOWED_CPUS_PREFIX))
            .map(line -> line.substring(ALLOWED_CPUS_PREFIX.length()).strip().replace(",", ""))
            .map(mask -> new BigInteger(mask, 16))
            .findFirst()
            .orElseThrow(() -> new IOException("self/status has no " + ALLOWED_CPUS_PREFIX));
    return CPU_LINE
        .matcher(readFile("stat"))
        .results()
        .filter(line -> allowedCpus.testBit(Integer.parseInt(line.group(1))))
        .mapToLong(line -> sumFields(line.group(), BUSY_FIELD_INDEXES))
        .sum();
  }

  private String readFile(String name) throws IOException {
    return Files.readString(procDirectory.resolve(name), ISO_8859_1);
  }

  private static long sumFields(String text, int[] indexes) {
    String[] fields = text.split("\\s+", indexes[indexes.length - 1] + 2);
    return Arrays.stream(indexes).mapToLong(index -> Long.parseLong(fields[index])).sum();
  }
}
