package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.runtime.TransferControl;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreOptions;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupsTest {
  @Test
  void damagedTableFileLeavesTheBackupIncomplete(@TempDir Path directory) {
    try (Disk source = LocalDisk.open(directory.resolve("data"));
        KeyValueStore store = source.openStore("state", StoreOptions.forSiteNode())) {
      StoreBatch batch = new StoreBatch();
      batch.put(new byte[] {1}, new byte[100]);
      store.write(batch);
      String table =
          store.createCheckpoint("checkpoint").stream()
              .filter(name -> name.endsWith(".sst"))
              .findFirst()
              .orElseThrow();
      try (DiskFile file = source.openFile("checkpoint/" + table)) {
        file.write(20, new byte[] {(byte) ~file.read(20, 1)[0]});
      }

      assertThatThrownBy(
              () ->
                  Backups.writeBackup(
                      source,
                      "checkpoint",
                      directory.resolve("backup"),
                      null,
                      TransferControl.NONE))
          .isInstanceOf(DamagedDataException.class);
      assertThat(directory.resolve("backup/manifest")).doesNotExist();
      assertThat(directory.resolve("backup/files")).doesNotExist();
    }
  }

  @Test
  void copyThatDiffersFromItsSourceFailsTheVerification(@TempDir Path directory)
      throws IOException {
    Path backup = directory.resolve("backup");
    try (Disk source = LocalDisk.open(directory.resolve("data"));
        KeyValueStore store = source.openStore("state", StoreOptions.forSiteNode())) {
      var _ = store.createCheckpoint("checkpoint");
      var _ = Backups.writeBackup(source, "checkpoint", backup, null, TransferControl.NONE);
    }
    Backups.verifyFiles(backup, TransferControl.NONE);
    Files.writeString(backup.resolve("files/CURRENT"), "MANIFEST-999999\n");

    assertThatThrownBy(() -> Backups.verifyFiles(backup, TransferControl.NONE))
        .isInstanceOf(UnusableDirectoryException.class)
        .hasMessageContaining("CURRENT does not match the manifest");
  }

  @Test
  void backupThatAnotherLeaderHasDeletedIsNotPublished(@TempDir Path directory) throws IOException {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    Runnable deleteLeftovers =
        () ->
            assertThatNoException()
                .isThrownBy(() -> BackupDirectory.deleteIncompleteBackups(backups));

    assertThatThrownBy(() -> addBackup(backups, deleteLeftovers))
        .hasMessageContaining("deleted before its publication");
    assertThat(backups).isEmptyDirectory();
  }

  @Test
  void backupWithoutOneOfItsFilesIsNotListed(@TempDir Path directory) throws IOException {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    Path backup = addBackup(backups, () -> {});
    assertThat(BackupDirectory.listBackups(backups)).hasSize(1);

    Files.delete(backup.resolve("files/CURRENT"));

    assertThat(BackupDirectory.listBackups(backups)).isEmpty();
  }

  @Test
  void readErrorDoesNotOmitABackup(@TempDir Path directory) throws IOException {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    Path descriptor = addBackup(backups, () -> {}).resolve("verified");
    // A directory opens for reading, and then fails each read. Its entry gives it a size.
    Files.delete(descriptor);
    Files.createDirectories(descriptor.resolve("entry"));

    assertThatThrownBy(() -> BackupDirectory.listBackups(backups))
        .isInstanceOf(UncheckedIOException.class);
  }

  private static Path addBackup(Path backups, Runnable beforePublication) throws IOException {
    Path path = BackupDirectory.createPath(backups, 1, 1);
    try (Disk source = LocalDisk.open(backups.resolveSibling("data"));
        KeyValueStore store = source.openStore("state", StoreOptions.forSiteNode())) {
      var _ = store.createCheckpoint("checkpoint");
      BackupDirectory.addBackup(
          source,
          "checkpoint",
          new BackupDirectory.StoredBackup(path, 1, 1, 1, 1, 1),
          TransferControl.NONE,
          beforePublication);
    }
    return path;
  }

  /** The segment is sparse. The checkpoint has no store, so no copy can start. */
  @Test
  void directoryMustHaveRoomForTheFeedLog(@TempDir Path directory) throws IOException {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    Path checkpoint = Files.createDirectories(directory.resolve("data/checkpoint"));
    BackupDirectory.StoredBackup backup =
        new BackupDirectory.StoredBackup(BackupDirectory.createPath(backups, 1, 1), 1, 1, 1, 1, 1);
    try (RandomAccessFile segment =
        new RandomAccessFile(checkpoint.resolve("feed-chunks-0.segment").toFile(), "rw")) {
      segment.setLength(Files.getFileStore(backups).getTotalSpace());
    }

    try (Disk source = LocalDisk.open(directory.resolve("data"))) {
      assertThatThrownBy(
              () ->
                  BackupDirectory.addBackup(
                      source, "checkpoint", backup, TransferControl.NONE, () -> {}))
          .hasMessageContaining("free bytes");
    }
  }

  @Test
  void directoryMustHaveRoomForTheState(@TempDir Path directory) throws IOException {
    BackupDirectory.checkFreeSpace(directory, 1);

    assertThatThrownBy(() -> BackupDirectory.checkFreeSpace(directory, Long.MAX_VALUE / 2))
        .hasMessageContaining("free bytes");
  }
}
