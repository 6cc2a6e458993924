package io.oxbow.commit;

import io.oxbow.engine.catalog.Histories;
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
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of the scheduled backups, which all members share. A backup gets its final name
 * once it is verified, and loses it before it is deleted. Other entries are left alone. Every call
 * blocks on the disk.
 */
public final class BackupDirectory {
  private static final String INCOMPLETE_SUFFIX = ".incomplete";
  private static final String DESCRIPTOR_FILE = "verified";
  private static final int FORMAT_VERSION = 1;
  private static final Pattern NAME = Pattern.compile("csn-\\d{16}-\\d{8}T\\d{9}Z");
  private static final Pattern GENERATION_NAME =
      Pattern.compile("generation-(\\d{3})-([0-9a-f]{16})");

  /**
   * A verified backup.
   *
   * @param index the last entry of the log that it includes
   * @param timeMillis the wall clock at its start
   * @param bindingCsn its last commit outside the generations that a restore may still set aside
   */
  public record StoredBackup(
      Path path, long historyId, long csn, long index, long timeMillis, long bindingCsn) {}

  private BackupDirectory() {}

  /**
   * Returns the verified backups in {@code directory} that have all of their files, oldest first. A
   * read error fails the call, since a backup that it omitted would lose its log.
   */
  public static List<StoredBackup> listBackups(Path directory) {
    // Creating it would hide a missing mount.
    if (!Files.isDirectory(directory)) {
      throw new UnusableDirectoryException("backup_directory " + directory + " is not a directory");
    }
    List<StoredBackup> backups = new ArrayList<>();
    try (Disk disk = LocalDisk.openReadOnly(directory)) {
      for (String name : disk.listFiles("")) {
        StoredBackup backup = NAME.matcher(name).matches() ? readBackup(directory, name) : null;
        if (backup != null) {
          backups.add(backup);
        }
      }
    }
    return backups;
  }

  /** Durably records that history {@code historyId} uses the CSNs of {@code generation}. */
  static void recordGeneration(Path directory, int generation, long historyId) {
    Path file =
        directory.resolve(
            String.format(Locale.ROOT, "generation-%03d-%016x", generation, historyId));
    try {
      LocalDisk.moveDurably(Files.write(getIncompletePath(file), new byte[0]), file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the highest generation that the fleet of {@code historyId} has recorded, or 0. */
  public static int readLastGeneration(Path directory, long historyId) {
    if (!Files.isDirectory(directory)) {
      return 0;
    }
    try (Disk disk = LocalDisk.openReadOnly(directory)) {
      return disk.listFiles("").stream()
          .map(GENERATION_NAME::matcher)
          .filter(Matcher::matches)
          .filter(
              name ->
                  Histories.haveCommonAncestor(
                      HexFormat.fromHexDigitsToLong(name.group(2)), historyId))
          .mapToInt(name -> Integer.parseInt(name.group(1)))
          .max()
          .orElse(0);
    }
  }

  public static boolean hasScheduledName(Path backup) {
    return NAME.matcher(String.valueOf(backup.getFileName())).matches();
  }

  /** Returns the path of a new backup. Names sort by CSN, and then by time. */
  public static Path createPath(Path directory, long csn, long timeMillis) {
    String time =
        DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssSSS'Z'", Locale.ROOT)
            .format(Instant.ofEpochMilli(timeMillis).atOffset(ZoneOffset.UTC));
    return directory.resolve(String.format(Locale.ROOT, "csn-%016d-%s", csn, time));
  }

  /**
   * Copies the checkpoint in {@code checkpointDirectory}, reads the copy back, and publishes it.
   *
   * @param beforePublication runs after the verification, and throws to discard the copy
   */
  static void addBackup(
      Disk source,
      String checkpointDirectory,
      StoredBackup backup,
      TransferControl control,
      Runnable beforePublication)
      throws IOException {
    checkFreeSpace(
        Objects.requireNonNull(backup.path().getParent()),
        source.listFiles(checkpointDirectory).stream()
            .mapToLong(name -> BulkCopy.readSizeBytes(source, checkpointDirectory + "/" + name))
            .sum());
    Path incomplete = getIncompletePath(backup.path());
    try {
      var _ = Backups.writeBackup(source, checkpointDirectory, incomplete, null, control);
      Backups.verifyFiles(incomplete, control);
      beforePublication.run();
      ByteWriter output = new ByteWriter(40);
      output.writeLong(backup.historyId());
      output.writeVarint(backup.csn());
      output.writeVarint(backup.index());
      output.writeVarint(backup.timeMillis());
      output.writeVarint(backup.bindingCsn());
      try (Disk disk = LocalDisk.open(incomplete)) {
        disk.replaceSmallFile(DESCRIPTOR_FILE, FORMAT_VERSION, output.toByteArray());
        // Each open creates the directory again if another leader has deleted it meanwhile.
        if (!Backups.hasAllFiles(disk)) {
          throw new UnusableDirectoryException(incomplete + " was deleted before its publication");
        }
      }
      LocalDisk.moveDurably(incomplete, backup.path());
    } finally {
      deleteTree(incomplete);
    }
  }

  static void checkFreeSpace(Path directory, long stateBytes) throws IOException {
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    if (freeBytes < stateBytes + stateBytes / 10) {
      throw new UnusableDirectoryException(
          "backup_directory %s has %d free bytes, expected 10%% more than the state's %d"
              .formatted(directory, freeBytes, stateBytes));
    }
  }

  static void deleteBackup(StoredBackup backup) throws IOException {
    deleteTree(Files.move(backup.path(), getIncompletePath(backup.path())));
  }

  /**
   * Deletes what interrupted backups and deletions have left, whichever member made them. Each is
   * renamed first, so that a deposed leader cannot publish a partly deleted backup.
   */
  static void deleteIncompleteBackups(Path directory) throws IOException {
    List<Path> leftovers = new ArrayList<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, "csn-*" + INCOMPLETE_SUFFIX)) {
      paths.forEach(leftovers::add);
    }
    // The longer name comes first, since it may be the target of the shorter one.
    leftovers.sort(Comparator.reverseOrder());
    for (Path path : leftovers) {
      Path target = getIncompletePath(path);
      deleteTree(Files.move(path, target, StandardCopyOption.ATOMIC_MOVE));
    }
  }

  /** A damaged backup, or one that is not under its own name, is left alone and replaced. */
  private static @Nullable StoredBackup readBackup(Path directory, String name) {
    Path path = directory.resolve(name);
    if (Files.isRegularFile(path)) {
      return null;
    }
    try (Disk disk = LocalDisk.openReadOnly(path)) {
      byte[] stored = disk.readSmallFile(DESCRIPTOR_FILE, FORMAT_VERSION);
      if (stored == null || !Backups.hasAllFiles(disk)) {
        return null;
      }
      ByteReader input = new ByteReader(stored);
      long historyId = input.readLong();
      long csn = input.readVarint();
      long index = input.readVarint();
      long timeMillis = input.readVarint();
      // Release 0.7.0 wrote no such field.
      long bindingCsn = input.hasRemaining() ? input.readVarint() : csn;
      return path.equals(createPath(directory, csn, timeMillis))
          ? new StoredBackup(path, historyId, csn, index, timeMillis, bindingCsn)
          : null;
    } catch (DamagedDataException _) {
      return null;
    }
  }

  private static Path getIncompletePath(Path backup) {
    return backup.resolveSibling(backup.getFileName() + INCOMPLETE_SUFFIX);
  }

  private static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
