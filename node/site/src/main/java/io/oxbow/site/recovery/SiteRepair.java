package io.oxbow.site.recovery;

import io.oxbow.replay.memory.PageCheckpoints;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.site.log.TailStart;
import io.oxbow.site.peer.RepairSources;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.site.replica.ViewCheckpointer;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a damaged data directory into an empty one, which then fills from a peer or the commit
 * group. Committed state exists elsewhere, so it is deleted. The tentative log is set aside for
 * {@link TailSalvage}. After a divergence, {@link RepairSources} restricts the peers to copy from.
 *
 * <p>The {@link DamageMarker} is written first and deleted last, so a crash repeats the repair.
 */
public final class SiteRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SiteRepair.class);

  /** A disk that is damaged again this often, before any import has ended, needs replacing. */
  private static final int MAX_SALVAGE_DIRECTORIES = 4;

  private static final String SALVAGE_PREFIX = "salvage-";
  private static final String IMPORTED_DIRECTORY = "salvaged";

  private SiteRepair() {}

  /** Opens the node's files, after a repair if they are marked as damaged or turn out to be. */
  public static SiteStorage openStorage(Disk disk, SiteSettings settings, Metrics metrics) {
    Metrics.Counter repairs =
        metrics.getCounter("site_repairs", "Starts that replaced damaged or diverged data");
    disk.delete(IMPORTED_DIRECTORY);
    String reason = DamageMarker.readReason(disk);
    if (reason != null && PageCheckpoints.isPageDamage(reason, ViewCheckpointer.DIRECTORY)) {
      LOG.error(
          "the view's pages are damaged ({}); rebuilding them from the tentative log", reason);
      disk.delete(ViewCheckpointer.DIRECTORY);
      DamageMarker.deleteMarker(disk);
      repairs.increment();
      reason = null;
    }
    if (reason == null) {
      try {
        return new SiteStorage(disk, settings);
      } catch (DamagedDataException e) {
        DamageMarker.writeMarker(disk, e);
        reason = String.valueOf(e.getMessage());
      }
    }
    LOG.error(
        "the node's data is damaged ({}); fetching it again, and keeping the tentative log until"
            + " its readable writes are imported",
        reason);
    RepairSources.recordDivergence(disk, reason);
    setTailAside(disk, reason);
    disk.delete(ViewCheckpointer.DIRECTORY);
    disk.delete(SiteStorage.STORE_NAME);
    disk.delete(LogDirectories.COMMIT_LOG_DIRECTORY);
    disk.delete(SnapshotReceiver.STAGING_DIRECTORY);
    DamageMarker.deleteMarker(disk);
    repairs.increment();
    return new SiteStorage(disk, settings);
  }

  /** Returns the tentative logs that were set aside, oldest first. */
  static List<String> listSalvageDirectories(Disk disk) {
    return disk.listFiles("").stream()
        .filter(name -> name.matches(SALVAGE_PREFIX + "[0-9]{9}"))
        .toList();
  }

  /** Renames it first, since a partly deleted log could expose records that follow the damage. */
  static void deleteSalvageDirectory(Disk disk, String directory) {
    disk.rename(directory, IMPORTED_DIRECTORY);
    disk.syncDirectory("");
    disk.delete(IMPORTED_DIRECTORY);
  }

  private static void setTailAside(Disk disk, String reason) {
    if (!disk.exists(LogDirectories.TAIL_DIRECTORY)) {
      return;
    }
    if (TailStart.hasLostSegment(disk)) {
      // Every remaining entry may depend on a lost one.
      deleteSalvageDirectory(disk, LogDirectories.TAIL_DIRECTORY);
      return;
    }
    List<String> existing = listSalvageDirectories(disk);
    if (existing.size() >= MAX_SALVAGE_DIRECTORIES) {
      throw new UnusableDirectoryException(
          "the data directory is damaged again (%s) while %d earlier repairs are unfinished;"
                  .formatted(reason, existing.size())
              + " replace the disk");
    }
    int number =
        existing.isEmpty()
            ? 1
            : Integer.parseInt(existing.getLast().substring(SALVAGE_PREFIX.length())) + 1;
    disk.rename(
        LogDirectories.TAIL_DIRECTORY, SALVAGE_PREFIX + String.format(Locale.ROOT, "%09d", number));
  }
}
