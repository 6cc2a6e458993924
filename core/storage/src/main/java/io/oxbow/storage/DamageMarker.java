package io.oxbow.storage;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The file that tells a node's next start that its data is damaged. Without it, a node would serve
 * until it read the same block again, since a start does not verify every file. Any thread may use
 * it.
 */
public final class DamageMarker {
  private static final String PATH = "damaged";
  private static final int FORMAT_VERSION = 1;

  private DamageMarker() {}

  /**
   * Durably writes the marker if {@code failure}, which is stopping the node, was caused by a
   * {@link DamagedDataException}. An I/O error meanwhile is added to {@code failure} as suppressed.
   */
  public static void recordFailure(Disk disk, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DamagedDataException damage) {
        try {
          writeMarker(disk, damage);
        } catch (UncheckedIOException e) {
          failure.addSuppressed(e);
        }
        return;
      }
    }
  }

  public static void writeMarker(Disk disk, DamagedDataException damage) {
    disk.replaceSmallFile(
        PATH, FORMAT_VERSION, String.valueOf(damage.getMessage()).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the description of the damage, or null if there is no marker. */
  public static @Nullable String readReason(Disk disk) {
    try {
      byte[] content = disk.readSmallFile(PATH, FORMAT_VERSION);
      return content == null ? null : new String(content, StandardCharsets.UTF_8);
    } catch (DamagedDataException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** Returns whether {@code reason} describes damage to the segment log in {@code directory}. */
  public static boolean isLogDamage(String reason, String directory) {
    return reason.startsWith(Segment.DAMAGE_MESSAGE_PREFIX + directory + "/");
  }

  /** Deletes the marker, after making the earlier changes to the top-level directory durable. */
  public static void deleteMarker(Disk disk) {
    disk.syncDirectory("");
    disk.delete(PATH);
    disk.syncDirectory("");
  }
}
