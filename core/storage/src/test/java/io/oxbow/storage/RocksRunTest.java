package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RocksRunTest {
  /** On both sides of the size of the direct buffers. */
  private static final int[] VALUE_LENGTHS = {0, 1, 64 << 10, (64 << 10) + 1, 100};

  @TempDir Path directory;

  @Test
  void readsIngestedRecordsWithOtherOptions() {
    StoreOptions commitOptions =
        StoreOptions.forCommitNode(512 << 20, 2).withReads(/* usesDirectReads= */ false, 1 << 20);
    StoreOptions siteOptions = StoreOptions.forSiteNode();
    List<byte[]> values = IntStream.of(VALUE_LENGTHS).mapToObj(RocksRunTest::createValue).toList();
    StoreBatch batch = new StoreBatch();
    for (int index = 0; index < values.size(); index++) {
      batch.put(new byte[] {(byte) index}, values.get(index));
    }
    try (Disk disk = LocalDisk.open(directory)) {
      try (KeyValueStore store = disk.openStore("state", commitOptions)) {
        store.ingest(List.of(store.prepareRun(batch)));
        assertRecords(store, values);
      }
      try (KeyValueStore store = disk.openStore("state", siteOptions)) {
        assertRecords(store, values);
      }
    }
  }

  private static void assertRecords(KeyValueStore store, List<byte[]> values) {
    for (int index = 0; index < values.size(); index++) {
      assertThat(store.get(new byte[] {(byte) index})).isEqualTo(values.get(index));
      assertThat(store.get(new byte[] {(byte) index, 1})).isNull();
    }
  }

  private static byte[] createValue(int length) {
    byte[] value = new byte[length];
    new SplittableRandom(length).nextBytes(value);
    return value;
  }
}
