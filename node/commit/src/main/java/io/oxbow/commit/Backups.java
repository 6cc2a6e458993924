package io.oxbow.commit;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongBiFunction;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup is a checkpoint of the store, and a manifest with the checksum of each file. The
 * manifest is written last, so a backup without one is incomplete. Every call blocks on the disk.
 */
public final class Backups {
  private static final int FORMAT_VERSION = 1;
  private static final String MANIFEST_FILE = "manifest";
  private static final String FILES_DIRECTORY = "files";
  private static final String RESTORE_DIRECTORY = "restore";
  private static final String INCOMPLETE_RESTORE_FILE = "incomplete-restore";
  private static final int COPY_BUFFER_BYTES = 1 << 20;

  private Backups() {}

  /**
   * Copies the checkpoint in {@code directory} of {@code source} to {@code target}, and returns the
   * bytes that it wrote.
   *
   * @param base an earlier backup on the target's file system. Its files that are still equal
   *     become hard links, so either backup is complete without the other
   * @throws DamagedDataException if the checkpoint is damaged, which the manifest would conceal
   */
  public static long writeBackup(Disk source, String directory, Path target, @Nullable Path base) {
    return writeBackup(source, directory, target, base, Backups::copyFile);
  }

  /** Writes a backup that shares the checkpoint's table files, of a store that is then deleted. */
  public static void writeLinkedBackup(Disk source, String directory, Path target) {
    var _ = writeBackup(source, directory, target, null, Backups::linkOrCopyFile);
  }

  private static long writeBackup(
      Disk source, String directory, Path target, @Nullable Path base, FileTransfer transfer) {
    if (base != null && !Files.exists(base.resolve(MANIFEST_FILE))) {
      throw new UnusableDirectoryException("base " + base + " holds no complete backup");
    }
    try (Disk backup = LocalDisk.open(target)) {
      return writeFiles(source, directory, backup, target, base, transfer);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the backup: " + e, e);
    }
  }

  private static long writeFiles(
      Disk source,
      String directory,
      Disk backup,
      Path target,
      @Nullable Path base,
      FileTransfer transfer)
      throws IOException {
    if (backup.exists(MANIFEST_FILE) || backup.exists(FILES_DIRECTORY)) {
      throw new UnusableDirectoryException("the directory already holds a backup");
    }
    source.openCheckpoint(directory).close();
    ByteWriter manifest = new ByteWriter(1024);
    long copiedBytes = 0;
    Files.createDirectory(target.resolve(FILES_DIRECTORY));
    for (String name : source.listFiles(directory)) {
      String sourcePath = directory + "/" + name;
      String path = FILES_DIRECTORY + "/" + name;
      source.verifyCheckpointFile(sourcePath);
      manifest.writeString(name);
      OptionalLong checksum =
          base == null
              ? OptionalLong.empty()
              : compareFiles(source, sourcePath, base.resolve(path));
      if (base != null && checksum.isPresent()) {
        Files.createLink(target.resolve(path), base.resolve(path));
        manifest.writeVarint(checksum.getAsLong());
      } else {
        manifest.writeVarint(transfer.transferFile(source, sourcePath, backup, path));
        copiedBytes += Files.size(target.resolve(path));
      }
    }
    backup.syncDirectory(FILES_DIRECTORY);
    backup.replaceSmallFile(MANIFEST_FILE, FORMAT_VERSION, manifest.toByteArray());
    return copiedBytes;
  }

  /**
   * Like {@link CommitNode#restoreGroup}, but first advances the backup by {@code replay}, if any.
   */
  public static PendingRestore restoreBackup(
      Path backupDirectory,
      @Nullable ArchiveReplay replay,
      Disk disk,
      List<String> members,
      long randomBits,
      int generation) {
    Position position = installBackup(backupDirectory, disk);
    if (replay != null) {
      replay.replayOnto(disk, position);
    }
    return finishOffline(disk, members, randomBits, generation);
  }

  /**
   * Copies a backup to {@code disk}, which is empty or holds an incomplete restore, and returns its
   * position. No member starts on {@code disk} before {@link #markRestoreComplete}.
   */
  public static Position installBackup(Path backupDirectory, Disk disk) {
    return installBackup(backupDirectory, disk, Backups::copyFile);
  }

  /**
   * Like {@link #installBackup}, but shares the table files if the backup is on the same file
   * system. Damage to one then reaches both, so this is only for a backup that can be built again.
   */
  public static Position installLinkedBackup(Path backupDirectory, Disk disk) {
    return installBackup(backupDirectory, disk, Backups::linkOrCopyFile);
  }

  private static Position installBackup(Path backupDirectory, Disk disk, FileTransfer transfer) {
    if (disk.exists(INCOMPLETE_RESTORE_FILE)) {
      disk.listFiles("").stream()
          .filter(name -> !name.equals(INCOMPLETE_RESTORE_FILE))
          .forEach(disk::delete);
    } else if (disk.exists(CommitState.STORE_NAME)) {
      throw new UnusableDirectoryException("a restore needs an empty data directory");
    }
    markRestoreIncomplete(disk);
    try (Disk backup = LocalDisk.openReadOnly(backupDirectory)) {
      installFiles(backup, disk, transfer);
    }
    return StoredPosition.read(disk).toPosition();
  }

  /** Leaves the choice of the generation, and the start record, to the member's first start. */
  public static PendingRestore finishOffline(
      Disk disk, List<String> members, long randomBits, int generation) {
    checkNoMemberIsRevoked(disk, members);
    PendingRestore restore =
        createPendingRestore(
            StoredPosition.read(disk).toPosition(), members, randomBits, generation);
    restore.write(disk);
    markRestoreComplete(disk);
    return restore;
  }

  /** Lets a repeated restore delete whatever {@code disk} gets from now on. */
  public static void markRestoreIncomplete(Disk disk) {
    disk.replaceSmallFile(INCOMPLETE_RESTORE_FILE, FORMAT_VERSION, new byte[0]);
  }

  public static void markRestoreComplete(Disk disk) {
    disk.delete(INCOMPLETE_RESTORE_FILE);
    disk.syncDirectory("");
  }

  /** Returns whether a restore onto {@code disk} failed or was interrupted. */
  public static boolean isRestoreIncomplete(Disk disk) {
    return disk.exists(INCOMPLETE_RESTORE_FILE);
  }

  /** Returns whether a restore into {@code dataDirectory} failed or was interrupted. */
  public static boolean holdsIncompleteRestore(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(INCOMPLETE_RESTORE_FILE));
  }

  /** Reads a new backup back, and throws {@link UnusableDirectoryException} if it is damaged. */
  static void verifyFiles(Path backupDirectory) {
    try (Disk backup = LocalDisk.openReadOnly(backupDirectory)) {
      checkFiles(backup, (path, _) -> readFile(backup, path, (_, _, _) -> {}));
    } catch (DamagedDataException e) {
      throw new UnusableDirectoryException(backupDirectory + ": " + e.getMessage(), e);
    }
  }

  /** Refuses a directory in which a restore failed or was interrupted. */
  static void checkNoIncompleteRestore(Disk disk) {
    if (disk.exists(INCOMPLETE_RESTORE_FILE)) {
      throw new UnusableDirectoryException(
          "a restore into the data directory did not complete; run `oxbow admin restore` again");
    }
  }

  /** The founding needs a link to every member, and only a founded group can reinstate one. */
  public static void checkNoMemberIsRevoked(Disk disk, List<String> members) {
    Catalog catalog = StoredPosition.read(disk).catalog();
    List<String> revoked =
        members.stream()
            .filter(member -> catalog.isPrincipalRevoked(Catalog.NODE_PRINCIPAL_PREFIX + member))
            .toList();
    if (!revoked.isEmpty()) {
      throw new UnusableDirectoryException(
          ("the commit nodes %s are revoked at the fork point, so the group could not start; give"
                  + " them new names in the topology file, add 1 to its revision, run `oxbow"
                  + " admin create-keys`, copy the files to the machines and restore again")
              .formatted(revoked));
    }
  }

  private static void installFiles(Disk backup, Disk disk, FileTransfer transfer) {
    checkFiles(
        backup,
        (path, name) -> transfer.transferFile(backup, path, disk, RESTORE_DIRECTORY + "/" + name));
    disk.syncDirectory(RESTORE_DIRECTORY);
    disk.installCheckpoint(RESTORE_DIRECTORY, CommitState.STORE_NAME);
  }

  /** {@code reader} gets each file's path and name, and returns its checksum. */
  private static void checkFiles(Disk backup, ToLongBiFunction<String, String> reader) {
    byte[] manifest = backup.readSmallFile(MANIFEST_FILE, FORMAT_VERSION);
    if (manifest == null) {
      throw new UnusableDirectoryException("the backup has no manifest, so it is incomplete");
    }
    for (ByteReader input = new ByteReader(manifest); input.hasRemaining(); ) {
      String name = input.readString();
      String path = FILES_DIRECTORY + "/" + name;
      if (!backup.exists(path) || reader.applyAsLong(path, name) != input.readVarint()) {
        throw new DamagedDataException("backup file " + name + " does not match the manifest");
      }
    }
  }

  private static PendingRestore createPendingRestore(
      Position position, List<String> members, long randomBits, int generation) {
    long historyId = Histories.deriveHistoryId(position.getHistoryId(), randomBits);
    int minGeneration = Histories.getGeneration(position.getCsn()) + 1;
    if (historyId == position.getHistoryId()) {
      throw new UnusableDirectoryException("a restore needs a new history id");
    }
    if ((generation != 0 && generation < minGeneration)
        || Math.max(generation, minGeneration) > Histories.MAX_GENERATION) {
      throw new UnusableDirectoryException(
          "this backup needs a generation from %d to %d"
              .formatted(minGeneration, Histories.MAX_GENERATION));
    }
    return new PendingRestore(historyId, position.getCsn(), generation, members);
  }

  /**
   * Returns the checksum of both files if they are equal. Names prove nothing, because members
   * number their files independently, and the base may have been damaged since it was written.
   */
  private static OptionalLong compareFiles(Disk disk, String path, Path other) throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      long sizeBytes = file.getSizeBytes();
      if (!Files.exists(other) || Files.size(other) != sizeBytes) {
        return OptionalLong.empty();
      }
      try (CheckedInputStream input =
          new CheckedInputStream(Files.newInputStream(other), new CRC32C())) {
        for (long position = 0; position < sizeBytes; position += COPY_BUFFER_BYTES) {
          int length = (int) Math.min(COPY_BUFFER_BYTES, sizeBytes - position);
          if (!Arrays.equals(file.read(position, length), input.readNBytes(length))) {
            return OptionalLong.empty();
          }
        }
        return OptionalLong.of(input.getChecksum().getValue());
      }
    }
  }

  /** Only table files never change. */
  private static long linkOrCopyFile(Disk from, String fromPath, Disk to, String toPath) {
    return fromPath.endsWith(".sst") && to.tryLinkFile(from, fromPath, toPath)
        ? readFile(to, toPath, (_, _, _) -> {})
        : copyFile(from, fromPath, to, toPath);
  }

  /** Copies and syncs a file, and returns its checksum. */
  private static long copyFile(Disk from, String fromPath, Disk to, String toPath) {
    try (DiskFile target = to.openFile(toPath)) {
      long checksum =
          readFile(
              from,
              fromPath,
              (position, buffer, length) -> target.write(position, buffer, 0, length));
      target.sync();
      return checksum;
    }
  }

  /** Passes a file to {@code consumer}, and returns its checksum. */
  private static long readFile(Disk disk, String path, BufferConsumer consumer) {
    CRC32C checksum = new CRC32C();
    try (DiskFile file = disk.openFile(path)) {
      long sizeBytes = file.getSizeBytes();
      byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, sizeBytes)];
      for (long position = 0; position < sizeBytes; position += buffer.length) {
        int length = (int) Math.min(buffer.length, sizeBytes - position);
        file.read(position, buffer, 0, length);
        consumer.accept(position, buffer, length);
        checksum.update(buffer, 0, length);
      }
    }
    return checksum.getValue();
  }

  private interface FileTransfer {
    /** Returns the file's checksum. */
    long transferFile(Disk from, String fromPath, Disk to, String toPath);
  }

  private interface BufferConsumer {
    void accept(long position, byte[] buffer, int length);
  }
}
