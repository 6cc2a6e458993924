package io.oxbow.commit.admission;

import io.oxbow.runtime.Clock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Whether followers execute as fast as the leader. They serve most feeds, so a backlog that outran
 * them would delay live verdicts. One slow member alone does not hold the group back, and neither
 * does a silent one. Owned by the main loop.
 */
final class FollowerProgress {
  private static final long MAX_REPORT_AGE_MILLIS = 1_000;
  private static final int TOLERATED_LAGGING_COUNT = 1;

  private record Progress(long csn, long timeMillis) {}

  private final Clock clock;
  private final LongSupplier maxLagMillis;
  private final Queue<Progress> ownProgress = new ArrayDeque<>();
  private final Map<String, Progress> progressByMember = new HashMap<>();

  /** What the leader had executed {@code maxLagMillis} ago. */
  private long expectedCsn;

  FollowerProgress(Clock clock, LongSupplier maxLagMillis) {
    this.clock = clock;
    this.maxLagMillis = maxLagMillis;
  }

  void recordOwnCsn(long csn) {
    ownProgress.add(new Progress(csn, clock.getMonotonicMillis()));
    advanceExpectedCsn();
  }

  void recordReport(String member, long csn) {
    progressByMember.put(member, new Progress(csn, clock.getMonotonicMillis()));
  }

  boolean areFollowersLagging() {
    advanceExpectedCsn();
    long nowMillis = clock.getMonotonicMillis();
    return progressByMember.values().stream()
            .filter(report -> nowMillis - report.timeMillis() <= MAX_REPORT_AGE_MILLIS)
            .filter(report -> report.csn() < expectedCsn)
            .count()
        > TOLERATED_LAGGING_COUNT;
  }

  private void advanceExpectedCsn() {
    long nowMillis = clock.getMonotonicMillis();
    while (!ownProgress.isEmpty()
        && nowMillis - ownProgress.peek().timeMillis() >= maxLagMillis.getAsLong()) {
      expectedCsn = ownProgress.remove().csn();
    }
  }
}
