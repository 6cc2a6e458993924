package io.oxbow.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class RocksStoreFaultTest {
  private static final StoreOptions OPTIONS =
      new StoreOptions(1 << 20, 64 << 10, 4 << 20, 4, StoreOptions.WritePath.MEMTABLE, 2);
  private static final int KEYS_PER_BATCH = 20;

  @TempDir Path directory;

  @Test
  @Timeout(120)
  void keepsAPrefixOfWholeBatchesWhenKilled() throws Exception {
    for (int round = 0; round < 3; round++) {
      int durableCount = runWriterAndKillIt(3 + 2 * round);
      try (Disk disk = LocalDisk.open(directory);
          KeyValueStore store = disk.openStore("state", OPTIONS);
          StoreIterator iterator = store.openIterator(encodeKey(0), encodeKey(Integer.MAX_VALUE))) {
        int keyCount = 0;
        for (boolean found = iterator.seek(encodeKey(0)); found; found = iterator.moveNext()) {
          assertThat(iterator.getKey()).isEqualTo(encodeKey(keyCount++));
        }
        assertThat(keyCount % KEYS_PER_BATCH).isZero();
        assertThat(keyCount).isGreaterThanOrEqualTo(durableCount);
      }
    }
  }

  @Test
  void reportsADamagedBlockOnEveryReadPath() {
    int keyCount = 500;
    List<byte[]> keys = IntStream.range(0, keyCount).mapToObj(index -> encodeKey(index)).toList();
    try (Disk disk = LocalDisk.open(directory)) {
      try (KeyValueStore store = disk.openStore("state", OPTIONS)) {
        store.write(createBatch(0, keyCount));
        store.flush();
      }
      flipBit(disk, ".sst");
      try (KeyValueStore store = disk.openStore("state", OPTIONS);
          StoreIterator iterator = store.openIterator(encodeKey(0), encodeKey(keyCount))) {
        assertThatThrownBy(() -> keys.forEach(store::get)).isInstanceOf(DamagedDataException.class);
        assertThatThrownBy(() -> store.getLeadingValues(keys, Long.MAX_VALUE))
            .isInstanceOf(DamagedDataException.class);
        assertThatThrownBy(() -> store.multiGet(keys)).isInstanceOf(DamagedDataException.class);
        assertThatThrownBy(
                () -> {
                  for (boolean found = iterator.seek(encodeKey(0)); found; ) {
                    found = iterator.moveNext();
                  }
                })
            .isInstanceOf(DamagedDataException.class);
      }
    }
  }

  @Test
  void reportsADamagedManifestOrAMissingFileOnOpen() {
    for (String damage : List.of("MANIFEST", ".sst", "CURRENT")) {
      try (Disk disk = LocalDisk.open(directory.resolve("with" + damage))) {
        try (KeyValueStore store = disk.openStore("state", OPTIONS)) {
          store.write(createBatch(0, 10));
          store.flush();
        }
        if (damage.equals("MANIFEST")) {
          flipBit(disk, damage);
        } else {
          disk.delete(findFile(disk, damage));
        }
        assertThatThrownBy(() -> disk.openStore("state", OPTIONS).close(), damage)
            .isInstanceOf(DamagedDataException.class);
      }
    }
  }

  /** Returns the last count of durable keys that the writer reported. */
  private int runWriterAndKillIt(int reportCount) throws IOException, InterruptedException {
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader output = writer.inputReader(UTF_8)) {
      int durableCount = 0;
      for (int index = 0; index < reportCount; index++) {
        durableCount = Integer.parseInt(output.readLine());
      }
      assertThatThrownBy(() -> LocalDisk.open(directory))
          .isInstanceOf(UnusableDirectoryException.class);
      return durableCount;
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  private static void flipBit(Disk disk, String namePart) {
    try (DiskFile file = disk.openFile(findFile(disk, namePart))) {
      long offset = file.getSizeBytes() / 3;
      file.write(offset, new byte[] {(byte) (file.read(offset, 1)[0] ^ 1)});
    }
  }

  private static String findFile(Disk disk, String namePart) {
    return "state/"
        + disk.listFiles("state").stream()
            .filter(name -> name.contains(namePart))
            .toList()
            .getLast();
  }

  private static StoreBatch createBatch(int firstKey, int keyCount) {
    SplittableRandom random = new SplittableRandom(firstKey);
    StoreBatch batch = new StoreBatch();
    for (int index = firstKey; index < firstKey + keyCount; index++) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      batch.put(encodeKey(index), value);
    }
    return batch;
  }

  private static byte[] encodeKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }

  /**
   * Writes consecutive keys by batches and ingestions, until it is killed or its reader is gone.
   */
  static final class Writer {
    private Writer() {}

    static void main(String[] arguments) {
      KeyValueStore store = LocalDisk.open(Path.of(arguments[0])).openStore("state", OPTIONS);
      for (int batchIndex = 0; !System.out.checkError(); batchIndex++) {
        StoreBatch batch = createBatch(batchIndex * KEYS_PER_BATCH, KEYS_PER_BATCH);
        if (batchIndex % 50 == 49) {
          store.ingest(List.of(store.prepareRun(batch)));
          System.out.println((batchIndex + 1) * KEYS_PER_BATCH);
        } else {
          store.write(batch);
        }
      }
    }
  }
}
