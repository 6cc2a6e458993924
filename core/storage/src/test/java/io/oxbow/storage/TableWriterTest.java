package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** RocksDB and {@link TableReads} must both read what {@link TableWriter} writes. */
final class TableWriterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 17, 3_000, 60_000})
  void rocksDbVerifiesAndScansAFile(int rowCount) throws RocksDBException {
    NavigableMap<byte[], byte @Nullable []> rows = createRows(rowCount, /* seed= */ 1);
    rows.values().removeIf(value -> value == null);
    RocksDB.loadLibrary();
    TableWriter writer = new TableWriter(new RocksRun(directory.resolve("a.sst"), new RunKeys(0)));
    writer.append(createBatch(rows));
    Path path = writer.finish().path();

    try (Options options = new Options();
        ReadOptions readOptions = new ReadOptions();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(path.toString());
      reader.verifyChecksum();
      assertThat(reader.getTableProperties().getNumEntries()).isEqualTo(rows.size());
      try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
        iterator.seekToLast();
        for (var row : rows.descendingMap().entrySet()) {
          assertThat(iterator.key()).isEqualTo(row.getKey());
          assertThat(iterator.value()).isEqualTo(row.getValue());
          iterator.prev();
        }
        assertThat(iterator.isValid()).isFalse();
      }
    }
  }

  /** Without a metadata cache, RocksDB probes the filters and searches the indexes. */
  @ParameterizedTest
  @ValueSource(longs = {0, 16 << 20})
  void pointReadsFindTheNewestRunsRow(long metadataCacheBytes) {
    StoreOptions options =
        StoreOptions.forCommitNode(0, 2)
            .withReads(/* usesDirectReads= */ false, metadataCacheBytes);
    NavigableMap<byte[], byte @Nullable []> expected = new TreeMap<>(Arrays::compareUnsigned);
    createRows(5_000, /* seed= */ 0).keySet().forEach(key -> expected.put(key, null));
    try (Disk disk = LocalDisk.open(directory)) {
      try (KeyValueStore store = disk.openStore("state", options)) {
        for (int seed = 1; seed <= 3; seed++) {
          NavigableMap<byte[], byte @Nullable []> rows = createRows(30_000, seed);
          store.ingest(List.of(store.prepareRun(createBatch(rows))));
          expected.putAll(rows);
        }
      }
      try (KeyValueStore store = disk.openStore("state", options)) {
        assertThat(store.multiGet(new ArrayList<>(expected.keySet())))
            .containsExactlyElementsOf(expected.values());
      }
    }
  }

  @Test
  void refusesKeysThatDoNotAscend() {
    RocksDB.loadLibrary();
    for (byte[] key : List.of(new byte[] {1, -1}, new byte[] {1}, new byte[] {1, 5})) {
      Path path = directory.resolve("a.sst");
      StoreBatch batch = new StoreBatch();
      batch.delete(new byte[] {1, -1});
      batch.delete(key);
      try (TableWriter writer = new TableWriter(new RocksRun(path, new RunKeys(0)))) {
        assertThatThrownBy(() -> writer.append(batch)).isInstanceOf(IllegalArgumentException.class);
      }
      assertThat(path).doesNotExist();
    }
  }

  /** Many keys are prefixes of others. Values are compressible, random, large or deletions. */
  private static NavigableMap<byte[], byte @Nullable []> createRows(int count, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableMap<byte[], byte @Nullable []> rows = new TreeMap<>(Arrays::compareUnsigned);
    while (rows.size() < count) {
      byte[] key = new byte[random.nextInt(100) == 0 ? 600 : random.nextInt(1, 12)];
      for (int index = 0; index < key.length; index++) {
        key[index] = (byte) random.nextInt(-2, 2);
      }
      byte[] value = new byte[random.nextInt(random.nextInt(1_000) == 0 ? 100_000 : 100)];
      if (key[0] < 0) {
        random.nextBytes(value);
      }
      rows.put(key, rows.size() % 10 == 9 ? null : value);
    }
    return rows;
  }

  private static StoreBatch createBatch(NavigableMap<byte[], byte @Nullable []> rows) {
    StoreBatch batch = new StoreBatch();
    rows.forEach(
        (key, value) -> {
          if (value == null) {
            batch.delete(key);
          } else {
            batch.put(key, value);
          }
        });
    return batch;
  }
}
