package io.oxbow.site.peer;

import io.oxbow.replication.digest.DigestAuditor;
import io.oxbow.replication.digest.DivergedRanges;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the repair of a diverged node from copying the same wrong records again. Until the node has
 * a state, its status names the range on which it differed. A peer offers it a snapshot only after
 * a majority of the commit group has agreed with that peer on the range. Owned by the main loop.
 */
public final class RepairSources {
  private static final String PATH = "diverged-range";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private @Nullable KeyRange divergedRange;
  private @Nullable DigestAuditor auditor;

  /** Blocks on the disk. */
  RepairSources(Disk disk) {
    this.disk = disk;
    divergedRange = readRange(disk);
  }

  /** Durably keeps the diverged range of the damage {@code reason}, if that names one. */
  public static void recordDivergence(Disk disk, String reason) {
    if (DivergedRanges.parseRange(reason) != null) {
      disk.replaceSmallFile(PATH, FORMAT_VERSION, reason.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Call it before the node handles any message. */
  public void start(DigestAuditor auditor, boolean hasState) {
    this.auditor = auditor;
    if (hasState) {
      handleInstallation();
    }
  }

  /** Returns the range for this node's status, or an empty string if any source will do. */
  String formatDivergedRange() {
    return divergedRange == null ? "" : DivergedRanges.formatRange(divergedRange);
  }

  /** See {@link DigestAuditor#verifyRange}. */
  CompletableFuture<Boolean> verifyRange(KeyRange range) {
    return Objects.requireNonNull(auditor).verifyRange(range);
  }

  /** Compares the new copy too, which may stem from a commit node or a peer of release 0.7.0. */
  void handleInstallation() {
    if (divergedRange != null) {
      var _ = verifyRange(divergedRange);
      divergedRange = null;
      disk.delete(PATH);
      disk.syncDirectory("");
    }
  }

  private static @Nullable KeyRange readRange(Disk disk) {
    try {
      byte[] content = disk.readSmallFile(PATH, FORMAT_VERSION);
      return content == null
          ? null
          : DivergedRanges.parseRange(new String(content, StandardCharsets.UTF_8));
    } catch (DamagedDataException _) {
      // The regular comparisons find the range again if the source has diverged too.
      disk.delete(PATH);
      return null;
    }
  }
}
