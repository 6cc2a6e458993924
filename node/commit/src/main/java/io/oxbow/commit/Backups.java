package io.oxbow.commit;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.TransferControl;
import io.oxbow.storage.BulkCopy;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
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

  private Backups() {}

  /**
   * Copies the checkpoint in {@code directory} of {@code source} to {@code target}, and returns the
   * bytes that it wrote.
   *
   * @param base an earlier backup on the target's file system. Its files that are still equal
   *     become hard links, so either backup is complete without the other
   * @throws DamagedDataException if the checkpoint is damaged, which the manifest would conceal
   */
  public static long writeBackup(
      Disk source, String directory, Path target, @Nullable Path base, TransferControl control) {
    if (base == null) {
      return writeFiles(
          source, directory, target, control, (copy, _, from, to) -> copy.copyFile(from, to));
    }
    if (!Files.exists(base.resolve(MANIFEST_FILE))) {
      throw new UnusableDirectoryException("base " + base + " holds no complete backup");
    }
    AtomicLong linkedBytes = new AtomicLong();
    try (Disk baseDisk = LocalDisk.openReadOnly(base)) {
      // Names prove nothing, because members number their files independently, and the base may
      // have been damaged since it was written.
      FileTransfer transfer =
          (copy, backup, from, to) -> {
            OptionalLong checksum = copy.compareFile(from, baseDisk, to);
            if (checksum.isEmpty()) {
              return copy.copyFile(from, to);
            }
            linkFile(base.resolve(to), target.resolve(to));
            linkedBytes.addAndGet(BulkCopy.readSizeBytes(backup, to));
            return checksum.getAsLong();
          };
      return writeFiles(source, directory, target, control, transfer) - linkedBytes.get();
    }
  }

  /** Writes a backup that shares the checkpoint's table files, of a store that is then deleted. */
  public static void writeLinkedBackup(Disk source, String directory, Path target) {
    var _ = writeFiles(source, directory, target, TransferControl.NONE, createLinker(source));
  }

  /** Returns the size of the backup's files. */
  private static long writeFiles(
      Disk source, String directory, Path target, TransferControl control, FileTransfer transfer) {
    try (Disk backup = LocalDisk.open(target)) {
      if (backup.exists(MANIFEST_FILE)) {
        throw new UnusableDirectoryException("the directory already holds a backup");
      }
      if (backup.exists(FILES_DIRECTORY)) {
        throw new UnusableDirectoryException(
            "%s exists without a manifest, as after an interrupted backup; delete it, or choose another directory"
                .formatted(target.resolve(FILES_DIRECTORY)));
      }
      source.openCheckpoint(directory).close();
      Files.createDirectory(target.resolve(FILES_DIRECTORY));
      try {
        return transferFiles(source, directory, backup, control, transfer);
      } catch (RuntimeException e) {
        // The partial files would keep a full target full, and refuse the next attempt.
        try {
          backup.delete(MANIFEST_FILE);
          backup.delete(FILES_DIRECTORY);
        } catch (UncheckedIOException deletionFailure) {
          e.addSuppressed(deletionFailure);
        }
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the backup: " + e, e);
    }
  }

  private static long transferFiles(
      Disk source, String directory, Disk backup, TransferControl control, FileTransfer transfer) {
    List<String> paths =
        source.listFiles(directory).stream().map(name -> directory + "/" + name).toList();
    BulkCopy copy = new BulkCopy("backup", source, paths, backup, control);
    List<Long> checksums =
        copy.processFiles(
            path -> {
              long checksum =
                  transfer.transferFile(copy, backup, path, FILES_DIRECTORY + "/" + getName(path));
              // The paced transfer has just brought the file into the page cache.
              source.verifyCheckpointFile(path);
              return checksum;
            });
    ByteWriter manifest = new ByteWriter(1024);
    for (int index = 0; index < paths.size(); index++) {
      manifest.writeString(getName(paths.get(index)));
      manifest.writeVarint(checksums.get(index));
    }
    backup.syncDirectory(FILES_DIRECTORY);
    backup.replaceSmallFile(MANIFEST_FILE, FORMAT_VERSION, manifest.toByteArray());
    return paths.stream().mapToLong(path -> BulkCopy.readSizeBytes(source, path)).sum();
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
    return finishOffline(disk, members, randomBits, generation, /* usedGeneration= */ 0);
  }

  /**
   * Copies a backup to {@code disk}, which is empty or holds an incomplete restore, and returns its
   * position. No member starts on {@code disk} before {@link #markRestoreComplete}.
   */
  public static Position installBackup(Path backupDirectory, Disk disk) {
    return installBackup(
        backupDirectory, disk, _ -> (copy, _, from, to) -> copy.copyFile(from, to));
  }

  /**
   * Like {@link #installBackup}, but shares the table files if the backup is on the same file
   * system. Damage to one then reaches both, so this is only for a backup that can be built again.
   */
  public static Position installLinkedBackup(Path backupDirectory, Disk disk) {
    return installBackup(backupDirectory, disk, Backups::createLinker);
  }

  private static Position installBackup(
      Path backupDirectory, Disk disk, Function<Disk, FileTransfer> createTransfer) {
    if (disk.exists(INCOMPLETE_RESTORE_FILE)) {
      disk.listFiles("").stream()
          .filter(name -> !name.equals(INCOMPLETE_RESTORE_FILE))
          .forEach(disk::delete);
    } else if (disk.exists(CommitState.STORE_NAME)) {
      throw new UnusableDirectoryException("a restore needs an empty data directory");
    }
    markRestoreIncomplete(disk);
    try (Disk backup = LocalDisk.openReadOnly(backupDirectory)) {
      installFiles(backup, disk, createTransfer.apply(backup));
    }
    return StoredPosition.read(disk).toPosition();
  }

  /** Opens the state of {@code backup} for reading, in place. */
  public static CommittedStore openStore(Disk backup) {
    var _ = readManifest(backup);
    return new CommittedStore(backup.openCheckpoint(FILES_DIRECTORY));
  }

  /** Leaves the choice of the generation, and the start record, to the member's first start. */
  public static PendingRestore finishOffline(
      Disk disk, List<String> members, long randomBits, int generation, int usedGeneration) {
    checkNoMemberIsRevoked(disk, members);
    PendingRestore restore =
        createPendingRestore(
            StoredPosition.read(disk).toPosition(),
            members,
            randomBits,
            generation,
            usedGeneration);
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
  static void verifyFiles(Path backupDirectory, TransferControl control) {
    try (Disk backup = LocalDisk.openReadOnly(backupDirectory)) {
      checkFiles("backup verification", backup, backup, control, BulkCopy::computeChecksum);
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
        "restore",
        backup,
        disk,
        TransferControl.NONE,
        (copy, path) ->
            transfer.transferFile(copy, disk, path, RESTORE_DIRECTORY + "/" + getName(path)));
    disk.syncDirectory(RESTORE_DIRECTORY);
    disk.installCheckpoint(RESTORE_DIRECTORY, CommitState.STORE_NAME);
  }

  /** {@code reader} gets each file's path, and returns its checksum. */
  private static void checkFiles(
      String operation,
      Disk backup,
      Disk target,
      TransferControl control,
      ToLongBiFunction<BulkCopy, String> reader) {
    Map<String, Long> checksumsByPath = decodeChecksums(readManifest(backup));
    checksumsByPath.keySet().forEach(path -> checkFile(path, backup.exists(path)));
    BulkCopy copy =
        new BulkCopy(operation, backup, List.copyOf(checksumsByPath.keySet()), target, control);
    var _ =
        copy.processFiles(
            path -> {
              long checksum = reader.applyAsLong(copy, path);
              checkFile(path, Objects.equals(checksumsByPath.get(path), checksum));
              return checksum;
            });
  }

  /** Returns whether {@code backup} has a manifest, and every file that it lists. */
  static boolean hasAllFiles(Disk backup) {
    byte[] manifest = backup.readSmallFile(MANIFEST_FILE, FORMAT_VERSION);
    return manifest != null
        && backup.listFiles(FILES_DIRECTORY).stream()
            .map(name -> FILES_DIRECTORY + "/" + name)
            .collect(Collectors.toSet())
            .containsAll(decodeChecksums(manifest).keySet());
  }

  private static Map<String, Long> decodeChecksums(byte[] manifest) {
    Map<String, Long> checksumsByPath = new LinkedHashMap<>();
    for (ByteReader input = new ByteReader(manifest); input.hasRemaining(); ) {
      checksumsByPath.put(FILES_DIRECTORY + "/" + input.readString(), input.readVarint());
    }
    return checksumsByPath;
  }

  private static byte[] readManifest(Disk backup) {
    byte[] manifest = backup.readSmallFile(MANIFEST_FILE, FORMAT_VERSION);
    if (manifest == null) {
      throw new UnusableDirectoryException("the backup has no manifest, so it is incomplete");
    }
    return manifest;
  }

  private static void checkFile(String path, boolean matchesManifest) {
    if (!matchesManifest) {
      throw new DamagedDataException(
          "backup file " + getName(path) + " does not match the manifest");
    }
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static PendingRestore createPendingRestore(
      Position position,
      List<String> members,
      long randomBits,
      int generation,
      int usedGeneration) {
    long historyId = Histories.deriveHistoryId(position.getHistoryId(), randomBits);
    int minGeneration = Math.max(usedGeneration, Histories.getGeneration(position.getCsn())) + 1;
    if (historyId == position.getHistoryId()) {
      throw new UnusableDirectoryException("a restore needs a new history id");
    }
    if ((generation != 0 && generation < minGeneration)
        || Math.max(generation, minGeneration) > Histories.MAX_GENERATION) {
      throw new UnusableDirectoryException(
          "this backup needs a generation from %d to %d"
              .formatted(minGeneration, Histories.MAX_GENERATION));
    }
    return new PendingRestore(historyId, position.getCsn(), generation, members, usedGeneration);
  }

  /** Links the table files of {@code source}, which never change, and copies the others. */
  private static FileTransfer createLinker(Disk source) {
    return (copy, target, from, to) ->
        from.endsWith(".sst") && target.tryLinkFile(source, from, to)
            ? copy.computeChecksum(from)
            : copy.copyFile(from, to);
  }

  private static void linkFile(Path existing, Path link) {
    try {
      Files.createLink(link, existing);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the backup: " + e, e);
    }
  }

  private interface FileTransfer {
    /** Returns the file's checksum. */
    long transferFile(BulkCopy copy, Disk target, String sourcePath, String targetPath);
  }
}
