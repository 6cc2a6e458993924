package io.oxbow.commit.admission;

import io.oxbow.runtime.Metrics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the ready members that execute a backlog far more slowly than the third fastest, or that
 * are far behind the leader, and moves their feeds and live uploads to the others. Their delay then
 * adds to no verdict's latency, so the backlog need not be paced by it. Owned by the main loop.
 */
final class SlowMembers {
  /** A slow member's delay is at least this multiple of the median, and this much above it. */
  private static final int MIN_DELAY_FACTOR = 2;

  private static final int MIN_EXCESS_DELAY_MICROS = 10_000;

  /** Outlasts a collection or a flush, since each moved site pays a few round trips. */
  static final int MIN_SLOW_TICK_COUNT = 20;

  /** Sites that have connected since are moved from a member that is far behind this often. */
  static final int MOVE_INTERVAL_TICK_COUNT = 50;

  static final int MIN_FAST_MEMBER_COUNT = 3;

  /** With this delay a demoted member is near the limit of its lag, and has few backlog uploads. */
  private static final int MIN_LIMITING_DELAY_MICROS = 150_000;

  /** The balancer needs about this long to move a member's backlog uploads. */
  static final int MIN_LIMITING_TICK_COUNT = 30;

  /** What the leader knows of a ready member. */
  interface Member {
    String getMemberName();

    int getExecutionDelayMicros();

    boolean isFarBehind();

    /** Moves the member's feeds and live uploads to {@code memberNames}. */
    void moveSites(List<String> memberNames);
  }

  private final Metrics.Counter demotedMembers;

  /** The consecutive ticks in which each member has not been what {@link #slowNames} says. */
  private final Map<String, Integer> differingTickCounts = new HashMap<>();

  private final Set<String> slowNames = new HashSet<>();

  /** The ticks in which each demoted member has held the backlog back, less the others. */
  private final Map<String, Integer> limitingTickCounts = new HashMap<>();

  private final Set<String> releasedNames = new HashSet<>();
  private long tickCount;

  SlowMembers(Metrics metrics) {
    demotedMembers =
        metrics.getCounter("commit_demoted_members", "Slow members whose sites were moved away");
  }

  Set<String> getNames() {
    return slowNames;
  }

  /**
   * Returns the demoted members that could not keep up even without sites. The backlog does not
   * wait for them, and they execute it afterwards.
   */
  Set<String> getReleasedNames() {
    return releasedNames;
  }

  void handleTick(List<? extends Member> readyMembers, boolean hasBacklog) {
    // Without backlog, a moderate delay costs less than moving the sites.
    long medianMicros = hasBacklog ? findMedianDelayMicros(readyMembers) : Integer.MAX_VALUE;
    List<String> targetNames =
        readyMembers.stream()
            .filter(member -> !isSlow(member, medianMicros))
            .map(Member::getMemberName)
            .filter(name -> !slowNames.contains(name))
            .toList();
    boolean isMoveDue = ++tickCount % MOVE_INTERVAL_TICK_COUNT == 0;
    for (Member member : readyMembers) {
      String name = member.getMemberName();
      boolean isDemoted = slowNames.contains(name);
      boolean isSlow =
          isSlow(member, medianMicros)
              && (isDemoted
                  || targetNames.size() >= (member.isFarBehind() ? 1 : MIN_FAST_MEMBER_COUNT));
      if (isSlow == isDemoted) {
        differingTickCounts.remove(name);
        if (isDemoted && isMoveDue && member.isFarBehind() && !targetNames.isEmpty()) {
          member.moveSites(targetNames);
        }
      } else if (differingTickCounts.merge(name, 1, Integer::sum) >= MIN_SLOW_TICK_COUNT) {
        differingTickCounts.remove(name);
        if (!slowNames.remove(name)) {
          slowNames.add(name);
          demotedMembers.increment();
          member.moveSites(targetNames);
        }
      }
      updateRelease(member);
    }
  }

  private void updateRelease(Member member) {
    String name = member.getMemberName();
    if (!slowNames.contains(name)) {
      limitingTickCounts.remove(name);
      releasedNames.remove(name);
    } else if (member.getExecutionDelayMicros() < MIN_LIMITING_DELAY_MICROS) {
      limitingTickCounts.computeIfPresent(name, (_, count) -> Math.max(0, count - 1));
    } else if (limitingTickCounts.merge(name, 1, Integer::sum) >= MIN_LIMITING_TICK_COUNT) {
      releasedNames.add(name);
    }
  }

  /** A demoted member has less work, so it must come closer to the median to count as fast. */
  private boolean isSlow(Member member, long medianMicros) {
    long excessMicros = Math.max((MIN_DELAY_FACTOR - 1) * medianMicros, MIN_EXCESS_DELAY_MICROS);
    boolean isDemoted = slowNames.contains(member.getMemberName());
    return member.isFarBehind()
        || member.getExecutionDelayMicros() >= medianMicros + excessMicros / (isDemoted ? 4 : 1);
  }

  private static int findMedianDelayMicros(List<? extends Member> members) {
    return members.stream()
        .mapToInt(Member::getExecutionDelayMicros)
        .sorted()
        .skip(MIN_FAST_MEMBER_COUNT - 1)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }
}
