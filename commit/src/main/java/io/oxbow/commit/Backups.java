package io.oxbow.commit;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Histories;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A backup is a checkpoint of the store, and a manifest with the checksum of each file. The
 * manifest is written last, so a backup without one is incomplete. Every call blocks on the disk.
 */
final class Backups {
  private static final int FORMAT_VERSION = 1;
  private static final String MANIFEST_FILE = "manifest";
  private static final String FILES_DIRECTORY = "files";
  private static final String RESTORE_DIRECTORY = "restore";
  private static final int COPY_BUFFER_BYTES = 1 << 20;

  private Backups() {}

  /**
   * Copies the checkpoint in {@code directory} of {@code source} to {@code backup}.
   *
   * @throws DamagedDataException if the checkpoint is damaged, which the manifest would conceal
   */
  static void writeBackup(Disk source, String directory, Disk backup) {
    if (backup.exists(MANIFEST_FILE) || backup.exists(FILES_DIRECTORY)) {
      throw new UnusableDirectoryException("the directory already holds a backup");
    }
    source.openCheckpoint(directory).close();
    ByteWriter manifest = new ByteWriter(1024);
    for (String name : source.listFiles(directory)) {
      source.verifyCheckpointFile(directory + "/" + name);
      manifest.writeString(name);
      manifest.writeVarint(
          copyFile(source, directory + "/" + name, backup, FILES_DIRECTORY + "/" + name));
    }
    backup.syncDirectory(FILES_DIRECTORY);
    backup.replaceSmallFile(MANIFEST_FILE, FORMAT_VERSION, manifest.toByteArray());
  }

  /** Copies {@code backup} to {@code disk}, as {@link CommitNode#restoreGroup} describes. */
  static PendingRestore restoreBackup(
      Disk backup, Disk disk, List<String> members, long randomBits, int generation) {
    byte[] manifest = backup.readSmallFile(MANIFEST_FILE, FORMAT_VERSION);
    if (manifest == null) {
      throw new UnusableDirectoryException("the backup has no manifest, so it is incomplete");
    }
    if (disk.exists(CommitState.STORE_NAME)) {
      throw new UnusableDirectoryException("a restore needs an empty data directory");
    }
    disk.delete(RESTORE_DIRECTORY);
    for (ByteReader input = new ByteReader(manifest); input.hasRemaining(); ) {
      String name = input.readString();
      String path = FILES_DIRECTORY + "/" + name;
      if (!backup.exists(path)
          || copyFile(backup, path, disk, RESTORE_DIRECTORY + "/" + name) != input.readVarint()) {
        throw new DamagedDataException("backup file " + name + " does not match the manifest");
      }
    }
    disk.syncDirectory(RESTORE_DIRECTORY);
    disk.installCheckpoint(RESTORE_DIRECTORY, CommitState.STORE_NAME);
    Position position;
    try (CommittedStore store = CommitState.openStore(disk, CommitSettings.DEFAULTS.pipeline())) {
      position = store.getPosition();
    }
    long historyId = Histories.deriveHistoryId(position.getHistoryId(), randomBits);
    int minGeneration = Histories.getGeneration(position.getCsn()) + 1;
    if (historyId == position.getHistoryId()) {
      throw new UnusableDirectoryException("a restore needs a new history id");
    }
    if ((generation != 0 && generation < minGeneration)
        || Math.max(generation, minGeneration) > Histories.MAX_GENERATION) {
      throw new UnusableDirectoryException(
          "this backup needs a generation from %d to %d; empty the data directory and restore again"
              .formatted(minGeneration, Histories.MAX_GENERATION));
    }
    PendingRestore restore = new PendingRestore(historyId, position.getCsn(), generation, members);
    restore.write(disk);
    return restore;
  }

  /** Copies and syncs a file, and returns its checksum. */
  private static long copyFile(Disk from, String fromPath, Disk to, String toPath) {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    try (DiskFile source = from.openFile(fromPath);
        DiskFile target = to.openFile(toPath)) {
      long sizeBytes = source.getSizeBytes();
      for (long position = 0; position < sizeBytes; position += buffer.length) {
        int length = (int) Math.min(buffer.length, sizeBytes - position);
        source.read(position, buffer, 0, length);
        target.write(position, buffer, 0, length);
        checksum.update(buffer, 0, length);
      }
      target.sync();
    }
    return checksum.getValue();
  }
}
