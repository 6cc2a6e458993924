package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
final class TableReadsTest {
  private static final int KEY_COUNT = 20_000;
  private static final long AMPLE_CACHE_BYTES = 16 << 20;

  @TempDir Path directory;

  /** Small levels make compactions run between and during the reads. */
  private static StoreOptions createOptions(boolean usesDirectReads, long metadataCacheBytes) {
    return new StoreOptions(256 << 10, 256 << 10, 256 << 10, 4, StoreOptions.WritePath.INGESTION, 2)
        .withReads(usesDirectReads, metadataCacheBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void answersAsAMapDoesUnderRandomChanges(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long cacheBytes = seed <= 2 ? AMPLE_CACHE_BYTES : 20_000;
    StoreOptions options = createOptions(seed % 2 == 0, cacheBytes);
    NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    try (Disk disk = LocalDisk.open(directory)) {
      for (int opening = 0; opening < 2; opening++) {
        try (KeyValueStore store = disk.openStore("state", options)) {
          for (int step = 0; step < 40; step++) {
            // Snapshots, which stay open until the store closes, keep old versions in the files.
            if (step % 8 == 0) {
              var _ = store.openSnapshot();
            }
            try (StoreSnapshot snapshot = store.openSnapshot()) {
              NavigableMap<byte[], byte[]> earlier = new TreeMap<>(expected);
              checkRandomKeys(snapshot, earlier, random);
              applyRandomChange(store, expected, random);
              checkRandomKeys(snapshot, earlier, random);
            }
            List<byte[]> keys =
                random
                    .ints(random.nextInt(1, 600), 0, KEY_COUNT)
                    .mapToObj(TableReadsTest::createKey)
                    .toList();
            assertThat(store.multiGet(keys))
                .containsExactlyElementsOf(keys.stream().map(expected::get).toList());
            assertThat(store.get(keys.getFirst())).isEqualTo(expected.get(keys.getFirst()));
            assertThat(store.getReadStatistics().metadataBytes()).isLessThanOrEqualTo(cacheBytes);
          }
          assertThat(store.getReadStatistics().blockReadCount()).isGreaterThan(100);
          store.flush();
        }
      }
    }
  }

  @Test
  void newIdsAndRepeatedKeysSeldomReadTheDiskAndNoneNeedsRocksDb() {
    try (Disk disk = LocalDisk.open(directory);
        KeyValueStore store = disk.openStore("state", createOptions(false, AMPLE_CACHE_BYTES))) {
      store.setCompactionPaused(true);
      for (int file = 0; file < 20; file++) {
        store.ingest(List.of(store.prepareRun(createBatch(listKeys(file, 40), file))));
      }
      assertThat(store.getReadStatistics().metadataBytes()).isZero();

      for (int remainder = 20; remainder < 40; remainder++) {
        assertThat(store.multiGet(listKeys(remainder, 40))).containsOnlyNulls();
      }
      assertThat(store.getReadStatistics().blockReadCount()).isLessThan(KEY_COUNT / 2 / 50);
      assertThat(store.multiGet(listKeys(7, 40))).containsOnly(createValue(7));
      long readCount = store.getReadStatistics().blockReadCount();
      assertThat(store.multiGet(listKeys(7, 40))).containsOnly(createValue(7));
      assertThat(store.getReadStatistics().blockReadCount()).isEqualTo(readCount);
      assertThat(store.getReadStatistics().fallbackCount()).isZero();
    }
  }

  @Test
  void readerNeverGoesBehindACompletedChange() {
    List<byte[]> keys = listKeys(0, 10);
    AtomicInteger completedVersion = new AtomicInteger();
    AtomicBoolean isDone = new AtomicBoolean();
    try (Disk disk = LocalDisk.open(directory);
        KeyValueStore store = disk.openStore("state", createOptions(false, 20_000))) {
      store.write(createBatch(keys, 0));
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> {
                while (!isDone.get()) {
                  int version = completedVersion.get();
                  assertThat(store.multiGet(keys)).allMatch(value -> value[0] >= version);
                  try (StoreSnapshot snapshot = store.openSnapshot()) {
                    assertThat(keys.subList(0, 200).stream().map(snapshot::get))
                        .containsOnly(snapshot.get(keys.getLast()));
                  }
                }
              });
      for (int version = 1; version <= 60; version++) {
        if (version % 3 == 0) {
          store.write(createBatch(keys, version));
        } else {
          store.ingest(List.of(store.prepareRun(createBatch(keys, version))));
        }
        completedVersion.set(version);
      }
      isDone.set(true);
      reader.join();
    }
  }

  @Test
  void damageAnywhereInAFileGivesTheRightValueOrAnError() {
    List<byte[]> keys = listKeys(0, 10);
    StoreOptions options = createOptions(false, AMPLE_CACHE_BYTES);
    int errorCount = 0;
    try (Disk disk = LocalDisk.open(directory)) {
      try (KeyValueStore store = disk.openStore("state", options)) {
        store.ingest(List.of(store.prepareRun(createBatch(keys, 1))));
      }
      String name =
          disk.listFiles("state").stream()
              .filter(file -> file.endsWith(".sst"))
              .findFirst()
              .orElseThrow();
      try (DiskFile file = disk.openFile("state/" + name)) {
        // The footer, the directory, the indexes and the filters are at the end.
        for (long distance = 1; distance < file.getSizeBytes(); distance += 1 + distance / 5) {
          long position = file.getSizeBytes() - distance;
          byte[] original = file.read(position, 1);
          try (KeyValueStore store = disk.openStore("state", options)) {
            file.write(position, new byte[] {(byte) (original[0] ^ 0x10)});
            assertThat(store.get(createKey(1))).isNull();
            assertThat(store.multiGet(keys)).containsOnly(createValue(1));
          } catch (DamagedDataException _) {
            errorCount++;
          }
          file.write(position, original);
        }
      }
    }
    assertThat(errorCount).isPositive();
  }

  @Test
  void reportsAMissingFileThatTheStartDoesNotOpen() {
    StoreOptions options = createOptions(false, AMPLE_CACHE_BYTES);
    try (Disk disk = LocalDisk.open(directory)) {
      try (KeyValueStore store = disk.openStore("state", options)) {
        for (byte key = 0; key < 60; key++) {
          store.ingest(List.of(store.prepareRun(createBatch(List.of(new byte[] {key}), 1))));
        }
      }
      disk.delete(
          "state/"
              + disk.listFiles("state").stream()
                  .filter(name -> name.endsWith(".sst"))
                  .toList()
                  .get(50));

      assertThatThrownBy(() -> disk.openStore("state", options).close())
          .isInstanceOf(DamagedDataException.class);
    }
  }

  private static void checkRandomKeys(
      KeyValueReader reader, Map<byte[], byte[]> expected, SplittableRandom random) {
    for (int count = 0; count < 50; count++) {
      byte[] key = createKey(random.nextInt(KEY_COUNT));
      assertThat(reader.get(key)).isEqualTo(expected.get(key));
    }
  }

  private static void applyRandomChange(
      KeyValueStore store, NavigableMap<byte[], byte[]> expected, SplittableRandom random) {
    int choice = random.nextInt(20);
    StoreBatch batch = new StoreBatch();
    if (choice == 0) {
      byte[] start = createKey(random.nextInt(KEY_COUNT));
      byte[] end = Arrays.copyOf(start, start.length);
      end[end.length - 3]++;
      batch.deleteRange(start, end);
      expected.subMap(start, end).clear();
      store.write(batch);
      return;
    }
    NavigableMap<byte[], byte[]> changes = new TreeMap<>(Arrays::compareUnsigned);
    for (int count = random.nextInt(1, 4000); count > 0; count--) {
      byte[] value =
          new byte[random.nextInt(200) == 0 ? random.nextInt(40_000) : random.nextInt(100)];
      random.nextBytes(value);
      Arrays.fill(value, 0, value.length / 2, (byte) 0);
      changes.put(createKey(random.nextInt(KEY_COUNT)), random.nextInt(5) == 0 ? null : value);
    }
    for (Map.Entry<byte[], byte[]> change : changes.entrySet()) {
      if (change.getValue() == null) {
        batch.delete(change.getKey());
        expected.remove(change.getKey());
      } else {
        batch.put(change.getKey(), change.getValue());
        expected.put(change.getKey(), change.getValue());
      }
    }
    if (choice < 10) {
      store.write(batch);
    } else {
      store.ingest(List.of(store.prepareRun(batch)));
    }
    if (random.nextBoolean()) {
      store.releaseObsoleteFiles();
    }
  }

  private static List<byte[]> listKeys(int remainder, int modulus) {
    List<byte[]> keys =
        new ArrayList<>(
            IntStream.range(0, KEY_COUNT)
                .filter(index -> index % modulus == remainder)
                .mapToObj(TableReadsTest::createKey)
                .toList());
    keys.sort(Arrays::compareUnsigned);
    return keys;
  }

  private static StoreBatch createBatch(List<byte[]> keys, int version) {
    StoreBatch batch = new StoreBatch();
    keys.forEach(key -> batch.put(key, createValue(version)));
    return batch;
  }

  private static byte[] createValue(int version) {
    return Arrays.copyOf(new byte[] {(byte) version}, 40);
  }

  /** Some keys are prefixes of others, and some bytes are above 127. */
  private static byte[] createKey(int index) {
    return "site-%d\u00e9%s%d"
        .formatted(index % 3, index % 7 == 0 ? "long/".repeat(30) : "", index / 3)
        .getBytes(StandardCharsets.UTF_8);
  }
}
