package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RocksCheckpointsTest {
  private static final String CHECKPOINT = "checkpoint";
  private static final int KEYS_PER_FILE = 200;
  private static final int FLIP_DISTANCE_BYTES = Integer.getInteger("oxbow.flipDistance", 41);

  @TempDir Path directory;
  private Disk disk;
  private List<String> paths;

  /** One table file is ingested and one is flushed, since their options differ. */
  @BeforeEach
  void createCheckpoint() {
    disk = LocalDisk.open(directory);
    try (KeyValueStore store = disk.openStore("state", StoreOptions.forCommitNode(1L << 30, 2))) {
      store.ingest(List.of(store.prepareRun(createBatch(0))));
      store.write(createBatch(KEYS_PER_FILE));
      paths =
          store.createCheckpoint(CHECKPOINT).stream().map(name -> CHECKPOINT + "/" + name).toList();
    }
  }

  @AfterEach
  void closeDisk() {
    disk.close();
  }

  @Test
  void verifiesAnIntactCheckpointWithoutChangingIt() {
    paths.forEach(disk::verifyCheckpointFile);
    assertThat(countRecords()).isEqualTo(2 * KEYS_PER_FILE);
    assertThat(disk.listFiles(CHECKPOINT)).hasSameSizeAs(paths);
  }

  @Test
  void detectsEveryFlippedBitThatAffectsARead() {
    List<String> undetectedFlips = new ArrayList<>();
    for (String path : listTableFiles()) {
      try (DiskFile file = disk.openFile(path)) {
        for (long offset = 0; offset < file.getSizeBytes(); offset += FLIP_DISTANCE_BYTES) {
          flipBit(file, offset);
          if (passesVerification(path) && !isReadable()) {
            undetectedFlips.add(path + " at " + offset + " of " + file.getSizeBytes());
          }
          flipBit(file, offset);
        }
      }
    }
    assertThat(undetectedFlips).isEmpty();
  }

  @Test
  void reportsAMissingFileOrADamagedManifestName() {
    try (DiskFile file = disk.openFile(CHECKPOINT + "/CURRENT")) {
      flipBit(file, file.getSizeBytes() - 3);
      assertThatThrownBy(this::countRecords).isInstanceOf(DamagedDataException.class);
      flipBit(file, file.getSizeBytes() - 3);
    }
    disk.delete(listTableFiles().getFirst());
    assertThatThrownBy(this::countRecords).isInstanceOf(DamagedDataException.class);
  }

  private List<String> listTableFiles() {
    return paths.stream().filter(path -> path.endsWith(".sst")).toList();
  }

  private boolean passesVerification(String path) {
    try {
      disk.verifyCheckpointFile(path);
      disk.openCheckpoint(CHECKPOINT).close();
      return true;
    } catch (DamagedDataException e) {
      return false;
    }
  }

  private boolean isReadable() {
    try {
      return countRecords() == 2 * KEYS_PER_FILE;
    } catch (DamagedDataException e) {
      return false;
    }
  }

  private int countRecords() {
    int recordCount = 0;
    try (KeyValueStore store = disk.openCheckpoint(CHECKPOINT)) {
      for (int index = 0; index < 2 * KEYS_PER_FILE; index++) {
        recordCount += store.get(encodeKey(index)) == null ? 0 : 1;
      }
    }
    return recordCount;
  }

  private static void flipBit(DiskFile file, long offset) {
    file.write(offset, new byte[] {(byte) (file.read(offset, 1)[0] ^ 1)});
  }

  private static StoreBatch createBatch(int firstIndex) {
    StoreBatch batch = new StoreBatch();
    SplittableRandom random = new SplittableRandom(firstIndex);
    for (int index = firstIndex; index < firstIndex + KEYS_PER_FILE; index++) {
      byte[] value = new byte[16];
      random.nextBytes(value);
      batch.put(encodeKey(index), value);
    }
    return batch;
  }

  private static byte[] encodeKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }
}
