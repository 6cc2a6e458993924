package io.oxbow.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the local file system, locked against other processes while it is open. */
public final class LocalDisk implements Disk {
  private static final String LOCK_FILE = "oxbow.lock";

  /** Opening deletes it, also in a backup directory, so no user's directory may have its name. */
  private static final String SCRATCH_DIRECTORY = "oxbow.scratch";

  /** Closing any descriptor of a file drops the process's POSIX lock, so none is opened twice. */
  private static final Set<Path> LOCKED_ROOTS = ConcurrentHashMap.newKeySet();

  private final Path root;

  /** Null if the directory is read-only. */
  private final @Nullable FileChannel lockChannel;

  private final AtomicLong scratchFileCount = new AtomicLong();

  private LocalDisk(Path root, @Nullable FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /**
   * Opens {@code directory}, and creates it if it is absent.
   *
   * @throws UnusableDirectoryException if another node uses it or it cannot be written
   */
  public static LocalDisk open(Path directory) {
    try {
      createDirectories(directory.toAbsolutePath());
      Path root = directory.toRealPath();
      LocalDisk disk = new LocalDisk(root, acquireLock(root));
      disk.delete(SCRATCH_DIRECTORY);
      return disk;
    } catch (IOException e) {
      throw new UnusableDirectoryException("cannot use data directory " + directory + ": " + e, e);
    }
  }

  /** Opens {@code directory} for reading its files. It takes no lock and creates nothing. */
  public static LocalDisk openReadOnly(Path directory) {
    return new LocalDisk(directory.toAbsolutePath(), null);
  }

  /** Atomically renames a synced file or directory, and makes its new name durable. */
  public static void moveDurably(Path source, Path target) throws IOException {
    if (Files.isDirectory(source)) {
      forceDirectory(source);
    }
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    forceDirectory(target.toAbsolutePath().resolveSibling("."));
  }

  private static FileChannel acquireLock(Path root) throws IOException {
    if (LOCKED_ROOTS.add(root)) {
      boolean locked = false;
      try {
        FileChannel channel = FileChannel.open(root.resolve(LOCK_FILE), CREATE, WRITE);
        locked = channel.tryLock() != null;
        if (locked) {
          return channel;
        }
        channel.close();
      } finally {
        if (!locked) {
          LOCKED_ROOTS.remove(root);
        }
      }
    }
    throw new UnusableDirectoryException(
        "data directory " + root + " is in use by another node; stop it or choose another one");
  }

  @Override
  public DiskFile openFile(String path) {
    return applyOperation(
        "open",
        path,
        file -> {
          if (lockChannel == null) {
            // A read error on shared storage may be transient, and is no damage to this node's
            // data.
            return new LocalFile(file, FileChannel.open(file, READ), /* persistent= */ false);
          }
          createDirectories(resolvePath(Disk.getParent(path)));
          return new LocalFile(
              file, FileChannel.open(file, CREATE, READ, WRITE), /* persistent= */ true);
        });
  }

  @Override
  public DiskFile createScratchFile() {
    return applyOperation(
        "create",
        SCRATCH_DIRECTORY + "/" + scratchFileCount.incrementAndGet(),
        file -> {
          Files.createDirectories(resolvePath(SCRATCH_DIRECTORY));
          return new LocalFile(
              file,
              FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE),
              /* persistent= */ false);
        });
  }

  @Override
  public boolean exists(String path) {
    // Files.exists answers false after an I/O error too, which would read as an empty disk.
    return !Files.notExists(resolvePath(path), LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  public List<String> listFiles(String directory) {
    if (!exists(directory)) {
      return List.of();
    }
    return applyOperation(
        "list",
        directory,
        path -> {
          try (Stream<Path> entries = Files.list(path)) {
            return entries
                .map(entry -> entry.getFileName().toString())
                .filter(name -> !directory.isEmpty() || !name.equals(LOCK_FILE))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void delete(String path) {
    if (!exists(path)) {
      return;
    }
    applyOperation(
        "delete",
        path,
        top -> {
          try (Stream<Path> tree = Files.walk(top)) {
            for (Path entry : tree.sorted(Comparator.reverseOrder()).toList()) {
              Files.delete(entry);
            }
          }
          return top;
        });
  }

  @Override
  public void rename(String source, String target) {
    applyOperation(
        "rename",
        source,
        path -> Files.move(path, resolvePath(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void linkFile(String source, String target) {
    createDirectory(Disk.getParent(target));
    applyOperation("link", source, path -> Files.createLink(resolvePath(target), path));
  }

  @Override
  public boolean tryLinkFile(Disk sourceDisk, String source, String target) {
    if (!(sourceDisk instanceof LocalDisk other)) {
      return false;
    }
    createDirectory(Disk.getParent(target));
    try {
      Files.createLink(resolvePath(target), other.resolvePath(source));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void syncDirectory(String directory) {
    applyOperation("sync", directory, LocalDisk::forceDirectory);
  }

  @Override
  public long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long getCapacityBytes() {
    return root.toFile().getTotalSpace();
  }

  @Override
  public KeyValueStore openStore(String name, StoreOptions options) {
    StoreDirectories.completeInstallation(this, name);
    createDirectory(name);
    return RocksStore.open(this, name, options);
  }

  @Override
  public void verifyCheckpointFile(String path) {
    RocksCheckpoints.verifyFile(resolvePath(path));
    ExportedSegments.verifyFile(this, path);
  }

  @Override
  public KeyValueStore openCheckpoint(String directory) {
    return RocksStore.openCheckpoint(this, directory);
  }

  @Override
  public void close() {
    if (lockChannel != null && lockChannel.isOpen()) {
      try {
        lockChannel.close();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot unlock " + root, e);
      } finally {
        LOCKED_ROOTS.remove(root);
      }
    }
  }

  /** Creates {@code directory} and its parents durably. */
  void createDirectory(String directory) {
    applyOperation("create", directory, LocalDisk::createDirectories);
  }

  /** Returns a path for a temporary file, which the next start deletes. */
  Path createScratchPath(String suffix) {
    return resolvePath(createScratchName(suffix));
  }

  /** Like {@link #createScratchPath}, but relative to the data directory. */
  String createScratchName(String suffix) {
    createDirectory(SCRATCH_DIRECTORY);
    return SCRATCH_DIRECTORY + "/" + scratchFileCount.incrementAndGet() + suffix;
  }

  /** File names may come from a peer during checkpoint transfer, so none may leave the root. */
  Path resolvePath(String path) {
    Path relative = Path.of(path);
    if (relative.isAbsolute()
        || relative.startsWith("..")
        || !relative.normalize().equals(relative)) {
      throw new IllegalArgumentException("path '" + path + "' is not inside the data directory");
    }
    return root.resolve(relative);
  }

  @CanIgnoreReturnValue
  private static Path createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      forceDirectory(parent);
    }
    return directory;
  }

  @CanIgnoreReturnValue
  private static Path forceDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
    return directory;
  }

  @CanIgnoreReturnValue
  private <T> T applyOperation(String verb, String path, PathOperation<T> operation) {
    Path resolved = resolvePath(path);
    try {
      return operation.apply(resolved);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot " + verb + " " + resolved + ": " + e, e);
    }
  }

  private interface PathOperation<T> {
    T apply(Path path) throws IOException;
  }
}
