package io.oxbow.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets a fault test block a real process's disk without privileges: file syncs and durable writes
 * wait while the process's marker file exists. RocksDB's own I/O does not wait.
 */
public final class BlockedDiskFault {
  /**
   * The system property that names the directory of the markers. It is unset by default because it
   * adds a {@code stat} to each sync; only torture sets it. See journal/fix-audit.md.
   */
  public static final String DIRECTORY_PROPERTY = "oxbow.blocked_disk_directory";

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final @Nullable Path MARKER = findOwnMarker();

  private BlockedDiskFault() {}

  public static Path getMarker(Path directory, long processId) {
    return directory.resolve("blocked-disk-" + processId);
  }

  static void waitUntilUnblocked() {
    while (MARKER != null && Files.exists(MARKER)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  private static @Nullable Path findOwnMarker() {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    return directory == null ? null : getMarker(Path.of(directory), ProcessHandle.current().pid());
  }
}
