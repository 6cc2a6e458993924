package io.oxbow.site.replica;

import io.oxbow.engine.write.VersionVector;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that blocks: work is pending, and none completes. It counts ticks, so a pause of
 * the whole process is not a stall. Owned by the main loop.
 */
public final class DiskWatchdog {
  public static final long STALL_TIMEOUT_MILLIS = 3000;

  private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);

  private final SiteStorage storage;
  private final Replica replica;
  private final StallTimer tentativeLog = new StallTimer("the tentative log");
  private final StallTimer commitLog = new StallTimer("the commit log");
  private final StallTimer store = new StallTimer("the store");

  public DiskWatchdog(SiteStorage storage, Replica replica) {
    this.replica = replica;
    this.storage = storage;
  }

  /** Returns whether the node can make neither writes nor commits durable. */
  public boolean isLogStalled() {
    return tentativeLog.isStalled() || commitLog.isStalled();
  }

  /** Also true while the store's loop is blocked, as it is by the installation of a snapshot. */
  public boolean isStalled() {
    return isLogStalled() || store.isStalled();
  }

  public void handleTick(long elapsedMillis) {
    VersionVector durableVector = replica.getTail().getDurableVector();
    tentativeLog.observeProgress(
        !durableVector.dominates(replica.getTail().getReceivedVector()),
        durableVector,
        elapsedMillis);
    long durableCsn = replica.getCommitLog().getDurableCsn();
    commitLog.observeProgress(
        durableCsn < replica.getCommitLog().getCsn(), durableCsn, elapsedMillis);
    store.observeProgress(
        storage.isMaintenanceRunning(), storage.getMaintenanceCount(), elapsedMillis);
  }

  private static final class StallTimer {
    private final String name;
    private @Nullable Object lastProgress;
    private long stalledMillis;

    StallTimer(String name) {
      this.name = name;
    }

    boolean isStalled() {
      return stalledMillis >= STALL_TIMEOUT_MILLIS;
    }

    /** {@code progress} is a value that changes whenever work completes. */
    void observeProgress(boolean hasPendingWork, Object progress, long elapsedMillis) {
      boolean wasStalled = isStalled();
      stalledMillis =
          hasPendingWork && progress.equals(lastProgress) ? stalledMillis + elapsedMillis : 0;
      lastProgress = progress;
      if (isStalled() && !wasStalled) {
        LOG.warn("{} has completed no disk operation for {} ms", name, stalledMillis);
      } else if (wasStalled && !isStalled()) {
        LOG.info("{} completes disk operations again", name);
      }
    }
  }
}
