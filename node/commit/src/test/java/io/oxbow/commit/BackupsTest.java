package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;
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
  void directoryMustHaveRoomForTheState(@TempDir Path directory) throws IOException {
    BackupDirectory.checkFreeSpace(directory, 1);

    assertThatThrownBy(() -> BackupDirectory.checkFreeSpace(directory, Long.MAX_VALUE / 2))
        .hasMessageContaining("free bytes");
  }
}
