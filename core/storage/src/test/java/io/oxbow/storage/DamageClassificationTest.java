package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** An error that a restart would repeat is reported as damage, and no other error is. */
final class DamageClassificationTest {
  private static final byte[] KEY = {1};
  private static final int MANIFEST_RECORD_COUNT = 7;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "While pread offset 0 len 4101: state/000008.sst: Input/output error, true",
    "While reading file sequentially: state/MANIFEST-000005: Input/output error, true",
    "While open a file for random read: state/000008.sst: No such file or directory, true",
    "While open a file for random read: state/000008.sst: Too many open files, false",
    "While appending to file: state/000009.sst: Input/output error, false",
    "While fdatasync: state/000009.sst: No space left on device, false"
  })
  void classifiesTheStoresIoErrors(String message, boolean isDamage) {
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, message);

    assertThat(RocksErrors.translateError(new RocksDBException(message, status)))
        .isInstanceOf(isDamage ? DamagedDataException.class : UncheckedIOException.class);
  }

  /** Reading a directory fails in the kernel, as reading a bad sector does. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedReadIsDamageUnlessTheFileIsScratch(boolean persistent) throws IOException {
    try (LocalFile file = new LocalFile(directory, FileChannel.open(directory), persistent)) {
      assertThatThrownBy(() -> file.read(0, 1))
          .isInstanceOf(persistent ? DamagedDataException.class : UncheckedIOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void flippedRecordTypeInTheManifestIsDamage(int bitIndex) {
    for (int recordIndex = 0; recordIndex < MANIFEST_RECORD_COUNT; recordIndex++) {
      int flippedRecordIndex = recordIndex;
      assertManifestIsDamaged(
          manifest -> {
            long typeOffset = findRecord(manifest, flippedRecordIndex) + 6;
            manifest.write(
                typeOffset,
                new byte[] {(byte) (manifest.read(typeOffset, 1)[0] ^ (1 << bitIndex))});
          });
    }
  }

  @Test
  void zeroedRecordHeaderInTheManifestIsDamage() {
    assertManifestIsDamaged(manifest -> manifest.write(findRecord(manifest, 1), new byte[7]));
  }

  @Test
  void zerosAfterTheManifestsLastRecordAreNoDamage() {
    try (Disk disk =
            createStore(manifest -> manifest.write(manifest.getSizeBytes(), new byte[50]));
        KeyValueStore store = disk.openStore("state", StoreOptions.forSiteNode())) {
      assertThat(store.get(KEY)).isEqualTo(KEY);
    }
  }

  private void assertManifestIsDamaged(Consumer<DiskFile> changeManifest) {
    try (Disk disk = createStore(changeManifest)) {
      assertThatThrownBy(() -> disk.openCheckpoint("state").close())
          .isInstanceOf(DamagedDataException.class);
      assertThatThrownBy(() -> disk.openStore("state", StoreOptions.forSiteNode()).close())
          .isInstanceOf(DamagedDataException.class);
    }
  }

  private Disk createStore(Consumer<DiskFile> changeManifest) {
    Disk disk = LocalDisk.open(directory);
    disk.delete("state");
    try (KeyValueStore store = disk.openStore("state", StoreOptions.forSiteNode())) {
      StoreBatch batch = new StoreBatch();
      batch.put(KEY, KEY);

      store.write(batch);
      store.flush();
    }
    String name =
        disk.listFiles("state").stream()
            .filter(file -> file.startsWith("MANIFEST"))
            .toList()
            .getLast();
    try (DiskFile manifest = disk.openFile("state/" + name)) {
      changeManifest.accept(manifest);
    }
    return disk;
  }

  private static long findRecord(DiskFile manifest, int recordIndex) {
    long offset = 0;
    for (int index = 0; index < recordIndex; index++) {
      offset +=
          7
              + ByteBuffer.wrap(manifest.read(offset + 4, 2))
                  .order(ByteOrder.LITTLE_ENDIAN)
                  .getShort();
    }
    return offset;
  }
}
