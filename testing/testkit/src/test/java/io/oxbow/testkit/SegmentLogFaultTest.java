package io.oxbow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.GroupCommit;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segment log under disk faults. The tests are here because this module depends on storage. */
final class SegmentLogFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("oxbow.seeds", 200);
  private static final SegmentLogOptions OPTIONS = new SegmentLogOptions(100, 64);

  @Test
  void keepsSyncedRecordsAndInventsNoneWhereverItCrashes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CrashScenario scenario = new CrashScenario(seed);
      for (int restart = 0; restart < 20; restart++) {
        scenario.runUntilCrash();
      }
    }
  }

  @Test
  void detectsOrToleratesEveryBitFlip() {
    SimulatedDisk original = new SimulatedDisk(1);
    NavigableMap<Long, String> expected = writeRecords(original);
    int detectedCount = 0;
    for (Map.Entry<String, Long> file : original.getFileSizes("").entrySet()) {
      for (long bit = 0; bit < file.getValue() * 8; bit++) {
        SimulatedDisk disk = original.copy();
        disk.flipBit(file.getKey(), bit);
        try {
          assertThat(readRecords(SegmentLog.open(disk, "log", OPTIONS))).isEqualTo(expected);
        } catch (DamagedDataException e) {
          detectedCount++;
        }
      }
    }
    assertThat(detectedCount).isGreaterThan(expected.size() * 8 * 20);
  }

  @Test
  void detectsDamageBeforeTheLastGroupAfterAPowerLoss() {
    SegmentLogOptions options = new SegmentLogOptions(1 << 20, 0);
    int headerBytes = 44;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      SegmentLog log = SegmentLog.open(disk, "log", options);
      List<Long> positions = new ArrayList<>();
      while (positions.size() < 18 + seed % 40) {
        positions.add(log.append(new byte[10]));
        log.sync();
      }
      long endPosition = log.getEndPosition();
      disk.crash();

      assertThat(SegmentLog.open(disk.copy(), "log", options).getEndPosition())
          .isEqualTo(endPosition);
      for (long position : positions.subList(positions.size() - 18, positions.size() - 1)) {
        SimulatedDisk damaged = disk.copy();
        damaged.flipBit(disk.getFileSizes("").firstKey(), (headerBytes + position) * Byte.SIZE);
        assertThatThrownBy(() -> SegmentLog.open(damaged, "log", options))
            .isInstanceOf(DamagedDataException.class);
      }
    }
  }

  /** A torn append leaves an invalid trailer, as the first flipped bit does here. */
  @Test
  void detectsDamageBeforeTheLastGroupAfterATornAppend() {
    SegmentLogOptions options = new SegmentLogOptions(1 << 20, 0);
    int headerBytes = 44;
    List<SimulatedDisk> damagedDisks = new ArrayList<>();
    for (int seed = 0; seed < 20; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      SegmentLog log = SegmentLog.open(disk, "log", options);
      List<Long> positions = new ArrayList<>();
      while (positions.size() < 18 + seed) {
        positions.add(log.append(new byte[10]));
        log.sync();
      }
      long endPosition = log.getEndPosition();
      disk.crash();
      String path = listSegmentPaths(disk).getFirst();
      disk.flipBit(path, (headerBytes + endPosition) * Byte.SIZE);
      disk.flipBit(path, (headerBytes + positions.get(positions.size() - 2)) * Byte.SIZE);
      damagedDisks.add(disk);
    }

    ExpectedFailure.expectFailure(
        "damage-passes-for-old-disk",
        () ->
            damagedDisks.forEach(
                disk ->
                    assertThatThrownBy(() -> SegmentLog.open(disk, "log", options))
                        .isInstanceOf(DamagedDataException.class)));
  }

  /** A file system can zero the rest of the last block before the new size is durable. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 1 << 20})
  void powerLossWithinATruncationIsNoDamage(long segmentBytes) {
    SegmentLogOptions options = new SegmentLogOptions(segmentBytes, 0);
    String path = "log/0000000000000000.log";
    long position = SegmentLog.getNextPosition(0, new byte[10]);
    int offset = 44 + (int) position;

    // Finds the last state in which the file has its old size.
    SimulatedDisk interrupted = new SimulatedDisk(1);
    for (int operationCount = 1; ; operationCount++) {
      SimulatedDisk disk = new SimulatedDisk(1);
      SegmentLog log = SegmentLog.open(disk, "log", options);
      for (int recordBytes : new int[] {10, 400, 400, 400, 400}) {
        log.append(new byte[recordBytes]);
        log.sync();
      }
      disk.crashAfterOperations(operationCount);
      assertThatThrownBy(() -> log.truncateSuffix(position)).isInstanceOf(SimulatedCrash.class);
      if (disk.getUsedBytes(path) == offset) {
        break;
      }
      interrupted = disk.copy();
    }
    try (DiskFile file = interrupted.openFile(path)) {
      file.write(offset, new byte[512 - offset]);
    }

    assertThat(SegmentLog.open(interrupted, "log", options).getEndPosition()).isEqualTo(position);
  }

  @Test
  void detectsAMissingNewestSegment() {
    SimulatedDisk disk = new SimulatedDisk(1);
    writeRecords(disk);
    disk.delete(disk.getFileSizes("").lastKey());

    assertThatThrownBy(() -> SegmentLog.open(disk, "log", OPTIONS))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageEndingWith(".log is missing");
  }

  @Test
  void detectsTheLossOfTheOnlyRemainingSegment() {
    SimulatedDisk disk = new SimulatedDisk(1);
    writeRecords(disk);
    try (SegmentLog log = SegmentLog.open(disk, "log", OPTIONS)) {
      log.truncatePrefix(log.getEndPosition());
    }
    listSegmentPaths(disk).forEach(disk::delete);

    assertThatThrownBy(() -> SegmentLog.open(disk, "log", OPTIONS))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void detectsAMissingOrShortenedSegment() {
    SimulatedDisk original = new SimulatedDisk(1);
    writeRecords(original);
    List<String> paths = listSegmentPaths(original);
    SimulatedDisk missing = original.copy();
    missing.delete(paths.get(1));
    assertThatThrownBy(() -> SegmentLog.open(missing, "log", OPTIONS))
        .isInstanceOf(DamagedDataException.class);
    for (String path : paths) {
      SimulatedDisk shortened = original.copy();
      shortened.openFile(path).truncate(50);
      assertThatThrownBy(() -> SegmentLog.open(shortened, "log", OPTIONS))
          .isInstanceOf(DamagedDataException.class)
          .hasMessageContaining(path);
    }
  }

  @FuzzTest(maxDuration = "30s")
  void fuzzSegmentFiles(FuzzedDataProvider input) {
    SimulatedDisk disk = new SimulatedDisk(1);
    NavigableMap<Long, String> written = writeRecords(disk);
    List<String> paths = List.copyOf(disk.getFileSizes("").keySet());
    while (input.remainingBytes() > 0) {
      try (DiskFile file = disk.openFile(input.pickValue(paths))) {
        int offset = input.consumeInt(0, 300);
        if (input.consumeBoolean()) {
          file.truncate(offset);
        } else {
          file.write(offset, input.consumeBytes(input.consumeInt(1, 40)));
        }
      }
    }
    try {
      NavigableMap<Long, String> recovered = readRecords(SegmentLog.open(disk, "log", OPTIONS));
      // Destroying the newest mark with its records looks like a torn write, and nothing else does.
      assertThat(recovered).containsAllEntriesOf(written.headMap(written.lastKey()));
    } catch (DamagedDataException | UnusableDirectoryException e) {
      assertThat(e).hasMessageContaining("log/");
    }
  }

  @Test
  void neverReportsDurabilityAfterAFailedSync() {
    SimulatedDisk disk = new SimulatedDisk(1);
    SegmentLog log = SegmentLog.open(disk, "log", OPTIONS);
    log.append(new byte[10]);
    disk.failNextSync();
    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(log::sync).hasMessageContaining("after an I/O error");
    assertThat(log.getDurablePosition()).isZero();
  }

  @Test
  void keepsWhatItRecoversAfterAFailedSyncAndARestart() {
    SimulatedDisk disk = new SimulatedDisk(1);
    SegmentLog failed = SegmentLog.open(disk, "log", OPTIONS);
    failed.append(new byte[] {1});
    disk.failNextSync();
    assertThatThrownBy(failed::sync).isInstanceOf(UncheckedIOException.class);
    disk.close();

    SegmentLog restarted = SegmentLog.open(disk, "log", OPTIONS);
    restarted.append(new byte[] {2});
    restarted.sync();
    NavigableMap<Long, String> expected = readRecords(restarted);
    disk.crash();

    assertThat(readRecords(SegmentLog.open(disk, "log", OPTIONS))).isEqualTo(expected);
  }

  @Test
  void keepsSyncedRecordsWhenTheDiskFills() {
    SimulatedDisk disk = new SimulatedDisk(1);
    NavigableMap<Long, String> expected = writeRecords(disk);
    SegmentLog log = SegmentLog.open(disk, "log", OPTIONS);
    disk.setCapacityBytes(disk.getUsedBytes(""));
    log.append(new byte[500]);
    assertThatThrownBy(log::sync).hasMessageContaining("No space left");
    disk.close();
    assertThat(readRecords(SegmentLog.open(disk, "log", OPTIONS))).isEqualTo(expected);
  }

  @Test
  void sharesOneSyncAmongConcurrentAppends() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode("a", "site");
    Environment environment = node.start();
    SegmentLog log = SegmentLog.open(node.getDisk(), "log", SegmentLogOptions.DEFAULTS);
    List<Long> reported = new ArrayList<>();
    GroupCommit commit =
        new GroupCommit(
            log, environment.createLoop("sync"), environment.getMainLoop(), reported::add);
    long syncCount = node.getDisk().getSyncCount();
    for (int index = 0; index < 100; index++) {
      log.append(new byte[10]);
      commit.requestSync();
    }
    assertThat(node.getDisk().getSyncCount()).isEqualTo(syncCount);
    simulation.runFor(100);
    assertThat(reported).containsExactly(log.getEndPosition());
  }

  private static List<String> listSegmentPaths(SimulatedDisk disk) {
    return disk.getFileSizes("").keySet().stream().filter(path -> path.endsWith(".log")).toList();
  }

  private static NavigableMap<Long, String> writeRecords(SimulatedDisk disk) {
    try (SegmentLog log = SegmentLog.open(disk, "log", OPTIONS)) {
      for (int index = 0; index < 11; index++) {
        log.append(new byte[20 + index % 2]);
        log.sync();
      }
      return readRecords(log);
    }
  }

  private static NavigableMap<Long, String> readRecords(SegmentLog log) {
    NavigableMap<Long, String> records = new TreeMap<>();
    for (SegmentLog.Cursor cursor = log.scan(log.getStartPosition()); cursor.hasNext(); ) {
      records.put(cursor.getPosition(), HexFormat.of().formatHex(cursor.readNext()));
    }
    return records;
  }

  /** Random operations against a model, with a crash at a random disk operation. */
  private static final class CrashScenario {
    private final int seed;
    private final SplittableRandom random;
    private final SimulatedDisk disk;

    /** Every record that may still exist. */
    private final NavigableMap<Long, String> model = new TreeMap<>();

    private long requiredStart;
    private long requiredEnd;

    CrashScenario(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      disk = new SimulatedDisk(seed);
    }

    void runUntilCrash() {
      disk.crashAfterOperations(1 + random.nextInt(80));
      try {
        SegmentLog log = SegmentLog.open(disk, "log", OPTIONS);
        checkRecovery(log);
        for (int step = random.nextInt(60); step > 0; step--) {
          runRandomOperation(log);
        }
        // Only the process ends, so the next one starts on unsynced data.
        disk.close();
      } catch (SimulatedCrash e) {
        disk.crash();
      }
    }

    private void checkRecovery(SegmentLog log) {
      assertThat(log.getStartPosition()).as("seed %d", seed).isLessThanOrEqualTo(requiredStart);
      assertThat(log.getEndPosition()).as("seed %d", seed).isGreaterThanOrEqualTo(requiredEnd);
      model.tailMap(log.getEndPosition()).clear();
      assertThat(readRecords(log))
          .as("seed %d", seed)
          .isEqualTo(model.tailMap(log.getStartPosition()));
      requiredEnd = log.getEndPosition();
    }

    private void runRandomOperation(SegmentLog log) {
      List<Long> positions = List.copyOf(model.tailMap(log.getStartPosition()).keySet());
      int choice = positions.isEmpty() ? 0 : random.nextInt(20);
      if (choice < 11) {
        // Few distinct lengths make it likely that a stale record follows a new one exactly.
        byte[] record = new byte[8 * random.nextInt(3)];
        random.nextBytes(record);
        model.put(log.append(record), HexFormat.of().formatHex(record));
        return;
      }
      long position = positions.get(random.nextInt(positions.size()));
      switch (choice) {
        case 11 -> {
          requiredStart = Math.max(requiredStart, position);
          log.truncatePrefix(position);
        }
        case 12, 13 -> {
          requiredEnd = Math.min(requiredEnd, position);
          log.truncateSuffix(position);
          model.tailMap(position).clear();
        }
        case 14 -> {
          requiredStart = Math.max(requiredStart, log.getEndPosition());
          log.clear();
          assertThat(log.getSizeBytes()).isZero();
        }
        case 15 ->
            assertThat(HexFormat.of().formatHex(log.read(position))).isEqualTo(model.get(position));
        default -> {
          log.sync();
          requiredEnd = log.getEndPosition();
        }
      }
    }
  }
}
