package io.oxbow.commit;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.TransferControl;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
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
  private static final Pattern NAME = Pattern.compile("csn-(\\d{16})-[^.]+");

  /**
   * A verified backup.
   *
   * @param index the last entry of the log that it includes
   * @param timeMillis the wall clock at its start
   */
  public record StoredBackup(Path path, long historyId, long csn, long index, long timeMillis) {}

  private BackupDirectory() {}

  /** Returns the verified backups in {@code directory}, oldest first. */
  public static List<StoredBackup> listBackups(Path directory) {
    // Creating it would hide a missing mount.
    if (!Files.isDirectory(directory)) {
      throw new UnusableDirectoryException("backup_directory " + directory + " is not a directory");
    }
    List<StoredBackup> backups = new ArrayList<>();
    try (Disk disk = LocalDisk.openReadOnly(directory)) {
      for (String name : disk.listFiles("")) {
        byte[] stored = NAME.matcher(name).matches() ? readDescriptor(disk, name) : null;
        if (stored != null) {
          ByteReader input = new ByteReader(stored);
          backups.add(
              new StoredBackup(
                  directory.resolve(name),
                  input.readLong(),
                  input.readVarint(),
                  input.readVarint(),
                  input.readVarint()));
        }
      }
    }
    return backups;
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
   */
  static void addBackup(
      Disk source, String checkpointDirectory, StoredBackup backup, TransferControl control)
      throws IOException {
    Path incomplete = getIncompletePath(backup.path());
    try {
      var _ = Backups.writeBackup(source, checkpointDirectory, incomplete, null, control);
      Backups.verifyFiles(incomplete, control);
      ByteWriter output = new ByteWriter(40);
      output.writeLong(backup.historyId());
      output.writeVarint(backup.csn());
      output.writeVarint(backup.index());
      output.writeVarint(backup.timeMillis());
      try (Disk disk = LocalDisk.open(incomplete)) {
        disk.replaceSmallFile(DESCRIPTOR_FILE, FORMAT_VERSION, output.toByteArray());
      }
      Files.move(incomplete, backup.path(), StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel parent = FileChannel.open(backup.path().resolve(".."))) {
        parent.force(true);
      }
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

  /** Deletes what interrupted backups and deletions have left, whichever member made them. */
  static void deleteIncompleteBackups(Path directory) throws IOException {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, "csn-*" + INCOMPLETE_SUFFIX)) {
      for (Path path : paths) {
        deleteTree(path);
      }
    }
  }

  /** A backup with a damaged descriptor counts as absent, so the schedule replaces it. */
  private static byte @Nullable [] readDescriptor(Disk disk, String name) {
    try {
      return disk.readSmallFile(name + "/" + DESCRIPTOR_FILE, FORMAT_VERSION);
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
