package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class CompactionDebtTest {
  private static final long BASE_LEVEL_BYTES = 64 << 10;
  private static final int KEY_COUNT = 4_000;

  @TempDir Path directory;

  @Test
  @Timeout(120)
  void pausedStoreOwesEachNewByteOnceUntilItResumes() {
    StoreOptions options =
        new StoreOptions(
            1 << 20, 1 << 20, BASE_LEVEL_BYTES, 4, StoreOptions.WritePath.INGESTION, 2);
    try (Disk disk = LocalDisk.open(directory);
        KeyValueStore store = disk.openStore("state", options)) {
      store.setCompactionPaused(true);
      ingestRecords(store, 1);
      long initialBytes = store.getSizeBytes();
      assertThat(store.getCompactionDebtBytes()).isZero();

      for (int generation = 0; generation < 20; generation++) {
        ingestRecords(store, 100);
      }
      long newBytes = store.getSizeBytes() - initialBytes;
      assertThat(store.getLevel0FileCount()).isGreaterThan(10);
      assertThat(store.getCompactionDebtBytes()).isBetween(newBytes / 2, newBytes);

      store.setCompactionPaused(false);
      while (store.getCompactionDebtBytes() > 0) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThat(store.getLevel0FileCount()).isLessThan(options.level0FileCount());
    }
  }

  private static void ingestRecords(KeyValueStore store, int keyStride) {
    Random random = new Random(keyStride);
    StoreBatch batch = new StoreBatch();
    for (int index = 0; index < KEY_COUNT; index += keyStride) {
      byte[] value = new byte[1_000];
      random.nextBytes(value);
      batch.put(ByteBuffer.allocate(Integer.BYTES).putInt(index).array(), value);
    }
    store.ingest(List.of(store.prepareRun(batch)));
  }
}
