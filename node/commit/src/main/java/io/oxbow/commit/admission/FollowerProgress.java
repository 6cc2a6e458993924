package io.oxbow.commit.admission;

import io.oxbow.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far the members have executed. Each serves feeds, so a backlog that outran one would delay
 * its sites' live verdicts. Silent members do not count, nor does a single one that is far behind
 * although backlog has waited for it, provided that three others remain. Owned by the main loop.
 */
final class FollowerProgress {
  /** The progress while no member counts. */
  static final long NO_LIMIT = Long.MAX_VALUE;

  private static final long MAX_REPORT_AGE_MILLIS = 1_000;

  /** The lag at which backlog stops waiting for a single member. */
  private static final long MAX_LAG_MILLIS = 500;

  /** A flush that lags for longer may never end, and its member is left to fall behind. */
  private static final long MAX_FLUSH_WAIT_MILLIS = 5_000;

  /**
   * @param slowestCsn all members that hold the backlog back have executed it
   * @param pacingCsn all but one have, or all but the {@link SlowMembers}
   * @param hasSlowMember whether one of those counts
   */
  record Progress(long slowestCsn, long pacingCsn, boolean hasSlowMember) {}

  /** {@code flushLagEndMillis} ends the wait for a lagging flush, and is null without one. */
  private record Report(long csn, long timeMillis, @Nullable Long flushLagEndMillis) {}

  private final Clock clock;
  private final NavigableMap<Long, Long> ownCsnByMillis = new TreeMap<>();
  private final Map<String, Report> reportsByMember = new HashMap<>();

  FollowerProgress(Clock clock) {
    this.clock = clock;
  }

  void recordOwnCsn(long csn) {
    long nowMillis = clock.getMonotonicMillis();
    ownCsnByMillis.put(nowMillis, csn);
    Long oldestMillis = ownCsnByMillis.floorKey(nowMillis - MAX_LAG_MILLIS);
    if (oldestMillis != null) {
      ownCsnByMillis.headMap(oldestMillis).clear();
    }
  }

  void recordReport(String member, long csn, boolean isFlushLagging) {
    long nowMillis = clock.getMonotonicMillis();
    Report previous = reportsByMember.get(member);
    Long flushLagEndMillis =
        Objects.requireNonNullElse(
            previous == null ? null : previous.flushLagEndMillis(),
            nowMillis + MAX_FLUSH_WAIT_MILLIS);
    reportsByMember.put(
        member, new Report(csn, nowMillis, isFlushLagging ? flushLagEndMillis : null));
  }

  /** Returns whether more backlog would soon stop a member's execution, of live writes too. */
  boolean isAnyFlushLagging(Set<String> releasedNames) {
    long nowMillis = clock.getMonotonicMillis();
    for (Map.Entry<String, Report> entry : reportsByMember.entrySet()) {
      Report report = entry.getValue();
      if (!releasedNames.contains(entry.getKey())
          && report.flushLagEndMillis() != null
          && nowMillis < report.flushLagEndMillis()
          && isRecent(report)) {
        return true;
      }
    }
    return false;
  }

  void removeMember(String member) {
    reportsByMember.remove(member);
  }

  /** Returns whether {@code member} has recently reported, which it does only while it is ready. */
  boolean isReady(String member) {
    Report report = reportsByMember.get(member);
    return report != null && isRecent(report);
  }

  /** Returns the progress of the members that count. */
  Progress findProgress(Set<String> slowNames, Set<String> releasedNames) {
    if (slowNames.size() == 1 && releasedNames.equals(slowNames)) {
      // Like an absent member, it must not take the lag that one of the others is allowed.
      long[] otherCsns = listRecentCsns(releasedNames);
      if (otherCsns.length > SlowMembers.MIN_FAST_MEMBER_COUNT) {
        return new Progress(otherCsns[isFarBehind(otherCsns[0]) ? 1 : 0], otherCsns[1], false);
      }
    }
    long[] csns = listRecentCsns(Set.of());
    if (csns.length == 0) {
      return new Progress(NO_LIMIT, NO_LIMIT, false);
    }
    int maxIgnoredCount = Math.max(0, csns.length - SlowMembers.MIN_FAST_MEMBER_COUNT);
    int slowCount =
        Math.min(maxIgnoredCount, (int) slowNames.stream().filter(this::isReady).count());
    int releasedCount = (int) releasedNames.stream().filter(this::isReady).count();
    long pacingCsn = csns[Math.min(Math.max(1, slowCount), csns.length - 1)];
    // A demoted member may be ahead for now, and a member with sites must not lag in its place.
    for (Map.Entry<String, Report> entry : reportsByMember.entrySet()) {
      long csn = entry.getValue().csn();
      if (slowCount > 0
          && !slowNames.contains(entry.getKey())
          && isRecent(entry.getValue())
          && !isFarBehind(csn)) {
        pacingCsn = Math.min(pacingCsn, csn);
      }
    }
    return new Progress(
        csns[Math.min(maxIgnoredCount, Math.max(releasedCount, isFarBehind(csns[0]) ? 1 : 0))],
        pacingCsn,
        slowCount > 0);
  }

  /** Returns the recently reported CSNs in ascending order. */
  private long[] listRecentCsns(Set<String> excludedNames) {
    return reportsByMember.entrySet().stream()
        .filter(entry -> !excludedNames.contains(entry.getKey()) && isRecent(entry.getValue()))
        .mapToLong(entry -> entry.getValue().csn())
        .sorted()
        .toArray();
  }

  private boolean isRecent(Report report) {
    return clock.getMonotonicMillis() - report.timeMillis() <= MAX_REPORT_AGE_MILLIS;
  }

  /** Returns whether the leader had executed more than {@code csn} {@link #MAX_LAG_MILLIS} ago. */
  boolean isFarBehind(long csn) {
    Map.Entry<Long, Long> expected =
        ownCsnByMillis.floorEntry(clock.getMonotonicMillis() - MAX_LAG_MILLIS);
    return expected != null && csn < expected.getValue();
  }
}
