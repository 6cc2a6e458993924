package io.oxbow.commit.execution.prepare;

import io.oxbow.runtime.Clock;
import java.util.Comparator;

/**
 * The order in which a member prepares its backlogs. They are served in their order of arrival, so
 * that early ones do not end with the last, and the records of few sites share the store's cache.
 * {@link Priority} has the exceptions. Owned by the main loop.
 */
public final class BacklogOrder {
  /** Each backlog gets a block prepared this often, so that its site sees progress. */
  static final long MAX_WAIT_MILLIS = 5_000;

  /** A backlog below this fraction of the mean is short. */
  private static final int MEAN_TO_SHORT_RATIO = 8;

  /**
   * One link's blocks are prepared in sequence, so a member needs about this many links to be busy.
   */
  private static final int CONCURRENT_BACKLOG_COUNT = 8;

  private enum Priority {
    /** A new or short backlog, or one that has waited for {@link #MAX_WAIT_MILLIS}. */
    URGENT,

    /** A backlog so long that it would end alone, with the member nearly idle, if it waited. */
    CRITICAL,

    NORMAL
  }

  private final Clock clock;
  private long totalWriteCount;
  private int backlogCount;
  private long lastBacklogId;

  BacklogOrder(Clock clock) {
    this.clock = clock;
  }

  /** One link's position in the order. */
  public final class Backlog {
    /** Orders the backlogs that arrived in the same millisecond. */
    private final long id = ++lastBacklogId;

    private long unsentWriteCount;
    private long arrivalMillis = Long.MAX_VALUE;
    private long deadlineMillis = Long.MIN_VALUE;

    /** Sets the writes that the site has yet to send. With 0, its backlog has ended. */
    public void setUnsentWriteCount(long count) {
      backlogCount += Long.signum(count) - Long.signum(unsentWriteCount);
      totalWriteCount += count - unsentWriteCount;
      unsentWriteCount = count;
      arrivalMillis =
          count == 0 ? Long.MAX_VALUE : Math.min(arrivalMillis, clock.getMonotonicMillis());
    }

    /** Records that the backlog arrived {@code ageMillis} ago, over an earlier link. */
    public void setAgeMillis(long ageMillis) {
      if (unsentWriteCount > 0) {
        arrivalMillis = Math.min(arrivalMillis, clock.getMonotonicMillis() - ageMillis);
      }
    }

    /** Returns 0 without a backlog. */
    public long getAgeMillis() {
      return unsentWriteCount == 0 ? 0 : clock.getMonotonicMillis() - arrivalMillis;
    }

    boolean arrivedBefore(Backlog other) {
      return arrivalMillis < other.arrivalMillis
          || (arrivalMillis == other.arrivalMillis && id < other.id);
    }

    void recordPreparation() {
      deadlineMillis = clock.getMonotonicMillis() + MAX_WAIT_MILLIS;
    }

    private Priority findPriority(long nowMillis) {
      if (nowMillis >= deadlineMillis
          || unsentWriteCount * MEAN_TO_SHORT_RATIO * backlogCount <= totalWriteCount) {
        return Priority.URGENT;
      }
      return unsentWriteCount * CONCURRENT_BACKLOG_COUNT >= totalWriteCount
          ? Priority.CRITICAL
          : Priority.NORMAL;
    }
  }

  Backlog createBacklog() {
    return new Backlog();
  }

  /** Returns the current order, in which the least backlog is prepared first. */
  Comparator<Backlog> createComparator() {
    long nowMillis = clock.getMonotonicMillis();
    return Comparator.<Backlog, Priority>comparing(backlog -> backlog.findPriority(nowMillis))
        .thenComparingLong(
            backlog ->
                backlog.findPriority(nowMillis) == Priority.URGENT
                    ? backlog.deadlineMillis
                    : backlog.arrivalMillis)
        .thenComparingLong(backlog -> backlog.id);
  }
}
