package io.oxbow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalDiskTest {
  @TempDir Path directory;

  @Test
  void refusesADirectoryThatIsInUse() {
    try (Disk disk = LocalDisk.open(directory)) {
      assertThat(disk.listFiles("")).isEmpty();
      assertThatThrownBy(() -> LocalDisk.open(directory))
          .isInstanceOf(UnusableDirectoryException.class)
          .hasMessageContaining("in use by another node");
    }
    LocalDisk.open(directory).close();
  }

  @Test
  void refusesPathsOutsideTheDirectory() {
    try (Disk disk = LocalDisk.open(directory.resolve("node"))) {
      for (String path : List.of("../x", "a/../../x", directory.resolve("x").toString())) {
        assertThatThrownBy(() -> disk.openFile(path)).isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  @Test
  void checksTheVersionAndTheChecksumOfASmallFile() {
    try (Disk disk = LocalDisk.open(directory)) {
      assertThat(disk.readSmallFile("a/file", 1)).isNull();
      disk.replaceSmallFile("a/file", 1, new byte[] {1, 2, 3});
      assertThat(disk.readSmallFile("a/file", 1)).containsExactly(1, 2, 3);
      assertThatThrownBy(() -> disk.readSmallFile("a/file", 2))
          .isInstanceOf(UnusableDirectoryException.class);
      try (DiskFile file = disk.openFile("a/file")) {
        file.write(9, new byte[1]);
      }
      assertThatThrownBy(() -> disk.readSmallFile("a/file", 1))
          .isInstanceOf(DamagedDataException.class);
    }
  }

  @Test
  void leavesNoScratchFileBehind() {
    try (Disk disk = LocalDisk.open(directory)) {
      try (DiskFile file = disk.createScratchFile()) {
        file.write(1 << 20, new byte[] {7});
        assertThat(file.read(1 << 20, 1)).containsExactly(7);
      }
      assertThat(disk.listFiles("oxbow.scratch")).isEmpty();
    }
  }

  @Test
  void keepsAUsersScratchDirectory() throws IOException {
    Path notes = Files.createDirectory(directory.resolve("scratch")).resolve("notes.txt");
    Files.writeString(notes, "text");

    LocalDisk.open(directory).close();

    assertThat(notes).hasContent("text");
  }

  @Test
  void keepsAnIdleLogSmall() throws IOException {
    try (Disk disk = LocalDisk.open(directory);
        SegmentLog log = SegmentLog.open(disk, "log", SegmentLogOptions.DEFAULTS)) {
      log.append(new byte[100]);
      log.sync();
      assertThat(Files.size(directory.resolve("log/0000000000000000.log"))).isLessThan(32 << 10);
    }
  }

  @Test
  void readsRecordsWhileAnotherThreadSyncsAndRollsSegments() {
    int recordCount = 5000;
    SegmentLogOptions options = SegmentLogOptions.withSegmentBytes(256 << 10);
    try (Disk disk = LocalDisk.open(directory)) {
      try (SegmentLog log = SegmentLog.open(disk, "log", options)) {
        CompletableFuture<Void> appender =
            CompletableFuture.runAsync(
                () -> {
                  SegmentLog.Cursor cursor = log.scan(0);
                  for (int index = 0; index < recordCount; index++) {
                    log.append(createRecord(index));
                    assertThat(cursor.readNext()).isEqualTo(createRecord(index));
                    assertThat(log.read(0)).isEqualTo(createRecord(0));
                  }
                });
        while (!appender.isDone() || log.getUnsyncedBytes() > 0) {
          log.sync();
        }
        appender.join();
      }
      try (SegmentLog log = SegmentLog.open(disk, "log", options)) {
        SegmentLog.Cursor cursor = log.scan(0);
        for (int index = 0; index < recordCount; index++) {
          assertThat(cursor.readNext()).isEqualTo(createRecord(index));
        }
        assertThat(cursor.hasNext()).isFalse();
        log.truncatePrefix(log.getEndPosition());
        String name = "%016x".formatted(log.getStartPosition());
        assertThat(disk.listFiles("log")).containsExactly(name + ".last", name + ".log");
        assertThatThrownBy(() -> log.read(0)).isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  /** Every thousandth record is larger than the read and write buffers. */
  private static byte[] createRecord(int index) {
    byte[] record = new byte[index % 1000 == 999 ? 600_000 : 4 + index % 300];
    return ByteBuffer.wrap(record).putInt(record.length - 4, index).array();
  }
}
