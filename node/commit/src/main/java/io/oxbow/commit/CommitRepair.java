package io.oxbow.commit;

import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.digest.DivergedRanges;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.DirectoryLabel;
import io.oxbow.storage.Disk;
import io.oxbow.storage.StoreDirectories;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a member whose directory is marked as damaged. The store is set aside, and the member
 * gets its state from the Raft log or from another member. It keeps its log and its votes, so
 * however many members do this at once, none has an old or empty disk in the restart rule's sense.
 *
 * <p>The {@link DamageMarker} is deleted last, so a crash repeats the repair.
 */
final class CommitRepair {
  private static final Logger LOG = LoggerFactory.getLogger(CommitRepair.class);
  private static final String DAMAGED_STORE_PREFIX = CommitState.STORE_NAME + ".damaged-";
  private static final String SITE_NODE_DIRECTORY = "tentative-log";

  /** Until the next poll, a rebuild that has ended still counts towards the limit below. */
  private static final long READINESS_POLL_MILLIS = 20;

  /** A disk that is damaged again this often, before any rebuild has ended, needs replacing. */
  private static final int MAX_DAMAGED_STORE_COUNT = 3;

  private CommitRepair() {}

  /** Labels the directory as this member's, or throws {@link UnusableDirectoryException}. */
  static void claimDirectory(Disk disk, String nodeName) {
    String owner = DirectoryLabel.formatNode(nodeName, Catalog.HEADQUARTERS);
    if (!DirectoryLabel.NODE.checkOwner(disk, owner)) {
      if (disk.exists(SITE_NODE_DIRECTORY)) {
        throw DirectoryLabel.createOwnerError("a site node", "node " + owner);
      }
      DirectoryLabel.NODE.writeOwner(disk, owner);
    }
  }

  /**
   * Runs before the member opens any file, and returns the range on which it had diverged, if any.
   * It blocks on the disk.
   */
  static @Nullable KeyRange setDamagedFilesAside(Disk disk, Metrics metrics) {
    Metrics.Counter repairs =
        metrics.getCounter("commit_repairs", "Starts that replaced damaged or diverged data");
    String reason = DamageMarker.readReason(disk);
    if (reason == null) {
      return null;
    }
    LOG.error("the node's data is damaged ({}); rebuilding the damaged part", reason);
    if (!RaftGroup.isLogDamage(reason)) {
      // Without the feed log, a site that is behind the store gets a snapshot.
      disk.delete(FeedLog.DIRECTORY);
      FeedLog.deleteRetainedChanges(disk);
      if (FeedLog.isLogDamage(reason)) {
        // They may link the damaged segment, and a resumed transfer would stop the member again.
        RaftGroup.deleteOutgoingCheckpoints(disk);
      } else {
        setStoreAside(disk, reason);
      }
    }
    DamageMarker.deleteMarker(disk);
    repairs.increment();
    return DivergedRanges.parseRange(reason);
  }

  /** Keeps a damaged store until the member has executed every commit that the store can hold. */
  static void deleteDamagedFilesWhenReady(
      Environment environment, Disk disk, MemberReadiness readiness, Executor workers) {
    List<String> stores = listDamagedStores(disk);
    if (!stores.isEmpty()) {
      runWhenReady(
          environment, readiness, () -> workers.execute(() -> stores.forEach(disk::delete)));
    }
  }

  /** Catches damage since a checkpoint's verification, which would otherwise skip commands. */
  static void checkInstalledIndex(long installedIndex, long expectedIndex) {
    if (installedIndex != expectedIndex) {
      throw new DamagedDataException(
          "the installed checkpoint has applied index %d, expected %d"
              .formatted(installedIndex, expectedIndex));
    }
  }

  static void runWhenReady(Environment environment, MemberReadiness readiness, Runnable action) {
    if (readiness.isReady()) {
      action.run();
    } else {
      environment
          .getMainLoop()
          .schedule(READINESS_POLL_MILLIS, () -> runWhenReady(environment, readiness, action));
    }
  }

  private static void setStoreAside(Disk disk, String reason) {
    StoreDirectories.completeInstallation(disk, CommitState.STORE_NAME);
    if (!disk.exists(CommitState.STORE_NAME)) {
      return;
    }
    for (int number = 1; number <= MAX_DAMAGED_STORE_COUNT; number++) {
      if (!disk.exists(DAMAGED_STORE_PREFIX + number)) {
        disk.rename(CommitState.STORE_NAME, DAMAGED_STORE_PREFIX + number);
        return;
      }
    }
    throw new UnusableDirectoryException(
        "the data directory is damaged again (%s) while %d earlier rebuilds are unfinished;"
                .formatted(reason, MAX_DAMAGED_STORE_COUNT)
            + " once the other commit nodes are ready, replace the disk");
  }

  static List<String> listDamagedStores(Disk disk) {
    return disk.listFiles("").stream()
        .filter(name -> name.startsWith(DAMAGED_STORE_PREFIX))
        .toList();
  }
}
