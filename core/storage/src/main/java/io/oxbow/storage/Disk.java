package io.oxbow.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative and separated by {@code /}; the empty path is the
 * directory itself. Any thread may use it, and every call may block. An I/O error throws {@code
 * UncheckedIOException}, which callers let stop the node.
 */
public interface Disk extends AutoCloseable {
  /** The value of a size setting that is derived from {@link #getCapacityBytes}. */
  long SIZE_FROM_CAPACITY = -1;

  /**
   * Opens a file, and creates it if it is absent. Missing parent directories are created durably;
   * the file's own name is durable after {@link #syncDirectory}.
   */
  DiskFile openFile(String path);

  /** Creates an unnamed file that is never synced, and is gone after {@code close} or a crash. */
  DiskFile createScratchFile();

  boolean exists(String path);

  /** Returns the sorted names of the entries of {@code directory}; none if it is absent. */
  List<String> listFiles(String directory);

  /** Deletes a file or a directory tree, if present. A crash may leave part of a tree. */
  void delete(String path);

  /** Atomically renames a file, replacing {@code target}, or a directory to an unused path. */
  void rename(String source, String target);

  /** Creates {@code target} as a hard link to a file, with the durability of {@link #openFile}. */
  void linkFile(String source, String target);

  /**
   * Like {@link #linkFile}, for a file of another disk. Returns false, and creates nothing, unless
   * both are on one file system that permits the link.
   */
  default boolean tryLinkFile(Disk sourceDisk, String source, String target) {
    return false;
  }

  /** Makes the creations, deletions and renames in {@code directory} durable. */
  void syncDirectory(String directory);

  long getFreeBytes();

  /** Returns the size of the file system, from which the default retention of logs is derived. */
  long getCapacityBytes();

  /** Opens the store in the top-level directory {@code name}, and creates it if it is absent. */
  KeyValueStore openStore(String name, StoreOptions options);

  /**
   * Verifies the checksums that {@link #openCheckpoint} would leave to later reads of one file.
   *
   * @throws DamagedDataException if one does not match
   */
  void verifyCheckpointFile(String path);

  /**
   * Opens the checkpoint in {@code directory} for reading, and changes none of its files.
   *
   * @throws DamagedDataException if a file is missing, or its list of files is damaged
   */
  KeyValueStore openCheckpoint(String directory);

  /**
   * Replaces the closed store {@code name} by a checkpoint, atomically across a crash. The files of
   * {@code checkpointDirectory} must have been synced. The directory is consumed.
   */
  default void installCheckpoint(String checkpointDirectory, String name) {
    StoreDirectories.installCheckpoint(this, checkpointDirectory, name);
  }

  /** Replaces a small file atomically and durably, adding a checksum and {@code formatVersion}. */
  default void replaceSmallFile(String path, int formatVersion, byte[] content) {
    SmallFiles.replaceFile(this, path, formatVersion, content);
  }

  /**
   * Returns what {@link #replaceSmallFile} stored, or null if the file is absent.
   *
   * @throws DamagedDataException if the checksum does not match
   * @throws UnusableDirectoryException if the file has another format version
   */
  default byte @Nullable [] readSmallFile(String path, int formatVersion) {
    return readSmallFile(path, formatVersion, formatVersion);
  }

  /** Like {@link #readSmallFile(String, int)}, for a range of versions that one decoder reads. */
  default byte @Nullable [] readSmallFile(String path, int oldestVersion, int newestVersion) {
    return SmallFiles.readFile(this, path, oldestVersion, newestVersion);
  }

  /** Releases the directory. Close its files and stores first. */
  @Override
  void close();

  /** Returns the directory that contains {@code path}. */
  static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
