package io.oxbow.commit.admission;

import io.oxbow.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Whether followers execute as fast as the leader. They serve most feeds, so a backlog that outran
 * them would delay live verdicts. One slow member alone does not hold the group back, and neither
 * does a silent one. Owned by the main loop.
 */
final class FollowerProgress {
  static final long MAX_ROUND_TRIP_MILLIS = 1_000;

  private static final long MAX_REPORT_AGE_MILLIS = 1_000;
  private static final int TOLERATED_LAGGING_COUNT = 1;

  private record Report(long csn, long timeMillis, long roundTripMillis) {}

  private final Clock clock;
  private final long maxLagMillis;
  private final NavigableMap<Long, Long> ownCsnByMillis = new TreeMap<>();
  private final Map<String, Report> reportsByMember = new HashMap<>();

  /** A follower may be {@code maxLagMillis} behind, beyond its round trip to the leader. */
  FollowerProgress(Clock clock, long maxLagMillis) {
    this.clock = clock;
    this.maxLagMillis = maxLagMillis;
  }

  void recordOwnCsn(long csn) {
    long nowMillis = clock.getMonotonicMillis();
    ownCsnByMillis.put(nowMillis, csn);
    Long oldestMillis = ownCsnByMillis.floorKey(nowMillis - maxLagMillis - MAX_ROUND_TRIP_MILLIS);
    if (oldestMillis != null) {
      ownCsnByMillis.headMap(oldestMillis).clear();
    }
  }

  void recordReport(String member, long csn, long roundTripMillis) {
    reportsByMember.put(member, new Report(csn, clock.getMonotonicMillis(), roundTripMillis));
  }

  /** Returns whether {@code member} has recently reported, which it does only while it is ready. */
  boolean isReady(String member) {
    Report report = reportsByMember.get(member);
    return report != null && isRecent(report);
  }

  boolean areFollowersLagging() {
    return reportsByMember.values().stream().filter(this::isRecent).filter(this::isLagging).count()
        > TOLERATED_LAGGING_COUNT;
  }

  private boolean isRecent(Report report) {
    return clock.getMonotonicMillis() - report.timeMillis() <= MAX_REPORT_AGE_MILLIS;
  }

  private boolean isLagging(Report report) {
    Map.Entry<Long, Long> expected =
        ownCsnByMillis.floorEntry(
            clock.getMonotonicMillis() - maxLagMillis - report.roundTripMillis());
    return expected != null && report.csn() < expected.getValue();
  }
}
