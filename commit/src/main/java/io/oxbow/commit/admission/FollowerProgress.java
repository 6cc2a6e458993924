package io.oxbow.commit.admission;

import io.oxbow.runtime.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Whether followers execute as fast as the leader. They serve most feeds, so a backlog that outran
 * them would delay live verdicts. A single member that is silent, or far behind although backlog
 * has waited for it, does not hold the group back. Owned by the main loop.
 */
final class FollowerProgress {
  static final long MAX_ROUND_TRIP_MILLIS = 1_000;

  private static final long MAX_REPORT_AGE_MILLIS = 1_000;

  /** The further lag at which backlog stops waiting for a single member. */
  private static final long MAX_WAIT_MILLIS = 500;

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
    Long oldestMillis =
        ownCsnByMillis.floorKey(nowMillis - maxLagMillis - MAX_WAIT_MILLIS - MAX_ROUND_TRIP_MILLIS);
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
    List<Report> lagging =
        reportsByMember.values().stream()
            .filter(report -> isRecent(report) && isBehind(report, maxLagMillis))
            .toList();
    return lagging.size() > 1
        || (lagging.size() == 1 && !isBehind(lagging.getFirst(), maxLagMillis + MAX_WAIT_MILLIS));
  }

  private boolean isRecent(Report report) {
    return clock.getMonotonicMillis() - report.timeMillis() <= MAX_REPORT_AGE_MILLIS;
  }

  private boolean isBehind(Report report, long lagMillis) {
    Map.Entry<Long, Long> expected =
        ownCsnByMillis.floorEntry(
            clock.getMonotonicMillis() - lagMillis - report.roundTripMillis());
    return expected != null && report.csn() < expected.getValue();
  }
}
