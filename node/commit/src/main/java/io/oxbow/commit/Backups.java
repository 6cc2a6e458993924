package io.oxbow.commit;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.service.CommittedReads;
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
  static long writeBackup(Disk source, String directory, Path target, @Nullable Path base) {
    if (base != null && !Files.exists(base.resolve(MANIFEST_FILE))) {
      throw new UnusableDirectoryException("base " + base + " holds no complete backup");
    }
    try (Disk backup = LocalDisk.open(target)) {
      return writeFiles(source, directory, backup, target, base);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the backup: " + e, e);
    }
  }

  private static long writeFiles(
      Disk source, String directory, Disk backup, Path target, @Nullable Path base)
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
        manifest.writeVarint(copyFile(source, sourcePath, backup, path));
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
    if (disk.exists(CommitState.STORE_NAME)) {
      throw new UnusableDirectoryException("a restore needs an empty data directory");
    }
    disk.replaceSmallFile(INCOMPLETE_RESTORE_FILE, FORMAT_VERSION, new byte[0]);
    try (Disk backup = LocalDisk.openReadOnly(backupDirectory)) {
      installFiles(backup, disk);
    }
    if (replay != null) {
      replay.replayOnto(disk, readPosition(disk));
    }
    checkNoMemberIsRevoked(disk, members);
    PendingRestore restore =
        createPendingRestore(readPosition(disk), members, randomBits, generation);
    restore.write(disk);
    disk.delete(INCOMPLETE_RESTORE_FILE);
    disk.syncDirectory("");
    return restore;
  }

  /** Refuses a directory in which a restore failed or was interrupted. */
  static void checkNoIncompleteRestore(Disk disk) {
    if (disk.exists(INCOMPLETE_RESTORE_FILE)) {
      throw new UnusableDirectoryException(
          "a restore into the data directory did not complete; empty it and restore again");
    }
  }

  /** The founding needs a link to every member, and only a founded group can reinstate one. */
  private static void checkNoMemberIsRevoked(Disk disk, List<String> members) {
    try (CommittedStore store = CommitState.openStore(disk, CommitSettings.DEFAULTS.pipeline());
        StateView view = store.openView()) {
      Catalog catalog = CommittedReads.loadCatalog(view);
      List<String> revoked =
          members.stream()
              .filter(member -> catalog.isPrincipalRevoked(Catalog.NODE_PRINCIPAL_PREFIX + member))
              .toList();
      if (!revoked.isEmpty()) {
        throw new UnusableDirectoryException(
            ("the commit nodes %s are revoked at the fork point, so the group could not start; give"
                    + " them new names in the topology file, add 1 to its revision, run `oxbow"
                    + " admin create-keys`, copy the files to the machines, empty the data"
                    + " directory and restore again")
                .formatted(revoked));
      }
    }
  }

  private static Position readPosition(Disk disk) {
    try (CommittedStore store = CommitState.openStore(disk, CommitSettings.DEFAULTS.pipeline())) {
      return store.getPosition();
    }
  }

  private static void installFiles(Disk backup, Disk disk) {
    byte[] manifest = backup.readSmallFile(MANIFEST_FILE, FORMAT_VERSION);
    if (manifest == null) {
      throw new UnusableDirectoryException("the backup has no manifest, so it is incomplete");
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
          "this backup needs a generation from %d to %d; empty the data directory and restore again"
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
