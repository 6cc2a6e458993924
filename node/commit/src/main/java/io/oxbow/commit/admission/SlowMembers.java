package io.oxbow.commit.admission;

import io.oxbow.runtime.Metrics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ready members that execute a backlog far more slowly than the third fastest, or that
 * are far behind the leader, and moves their feeds and live uploads to the others. Their delay then
 * adds to no verdict's latency, so the backlog need not be paced by it. In a storm the leader's
 * sites move too, since it sends every block to four followers and three witnesses. Owned by the
 * main loop.
 */
final class SlowMembers {
  /** A slow member's delay is at least this multiple of the median, and this much above it. */
  private static final int MIN_DELAY_FACTOR = 2;

  private static final int MIN_EXCESS_DELAY_MICROS = 10_000;

  /** Outlasts a collection or a flush, since each moved site pays a few round trips. */
  static final int MIN_SLOW_TICK_COUNT = 20;

  /**
   * Beyond that multiple by this much, a second of the delay costs the sites more than their move.
   */
  private static final int MIN_SEVERE_EXCESS_MICROS = 70_000;

  /** A tick with such a delay counts as this many. */
  static final int TICKS_PER_SEVERE_TICK = 5;

  /** Sites that have connected since are moved from a member that is far behind this often. */
  static final int MOVE_INTERVAL_TICK_COUNT = 50;

  static final int MIN_FAST_MEMBER_COUNT = 3;

  /** With this delay a demoted member is near the limit of its lag, and has few backlog uploads. */
  private static final int MIN_LIMITING_DELAY_MICROS = 150_000;

  /** The balancer needs about this long to move a member's backlog uploads. */
  static final int MIN_LIMITING_TICK_COUNT = 30;

  /**
   * The same count for the first follower in a storm. The other four then lose less by preparing
   * its share of the backlog than by waiting for it.
   */
  static final int MIN_FIRST_LIMITING_TICK_COUNT = 3;

  /**
   * A leader with this multiple of the median delay, and this much more, is on a slow machine. It
   * then also replicates slowly, which delays every write although the budget does not wait for it.
   */
  private static final int MIN_LEADER_DELAY_FACTOR = 3;

  private static final int MIN_LEADER_EXCESS_MICROS = 10_000;

  /**
   * An election stops all verdicts for a moment, so a flush or a brief stall must not cause one.
   */
  static final int MIN_SLOW_LEADER_TICK_COUNT = 25;

  /** What the leader knows of a ready member. */
  interface Member {
    String getMemberName();

    int getExecutionDelayMicros();

    boolean isFarBehind();

    /** Returns whether its delay only stands for a lagging flush, which delays no verdict yet. */
    boolean isFlushLagging();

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

  /** The ticks in which a busy leader has been that slow, less the others. */
  private int slowLeaderTickCount;

  private @Nullable String busyLeaderName;
  private long nextLeaderMoveTick;

  /** Whether enough fast followers remain to take the work of a busy leader. */
  private boolean sparesLeader;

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

  /** Names the leader while a storm lasts. */
  void setBusyLeader(@Nullable String leaderName) {
    busyLeaderName = leaderName;
  }

  /** Returns whether the group would be faster under another leader than {@code leaderName}. */
  boolean shouldReplaceLeader(String leaderName) {
    return releasedNames.contains(leaderName) || slowLeaderTickCount >= MIN_SLOW_LEADER_TICK_COUNT;
  }

  /** Returns whether {@code name} should do little besides executing the log. */
  boolean isStrained(String name) {
    return slowNames.contains(name) || (sparesLeader && name.equals(busyLeaderName));
  }

  void handleTick(List<? extends Member> readyMembers, boolean hasBacklog) {
    long medianMicros = findMedianDelayMicros(readyMembers);
    List<String> fastNames =
        readyMembers.stream()
            .filter(member -> !isSlow(member, medianMicros, hasBacklog))
            .map(Member::getMemberName)
            .filter(name -> !slowNames.contains(name))
            .toList();
    List<String> followerNames =
        fastNames.stream().filter(name -> !name.equals(busyLeaderName)).toList();
    sparesLeader = followerNames.size() >= MIN_FAST_MEMBER_COUNT;
    List<String> targetNames = sparesLeader ? followerNames : fastNames;
    boolean isLeaderSlow =
        readyMembers.stream()
            .filter(member -> member.getMemberName().equals(busyLeaderName))
            .anyMatch(leader -> isFarSlowerThanFollowers(leader, readyMembers));
    slowLeaderTickCount = Math.max(0, slowLeaderTickCount + (isLeaderSlow ? 1 : -1));
    boolean isMoveDue = ++tickCount % MOVE_INTERVAL_TICK_COUNT == 0;
    for (Member member : readyMembers) {
      String name = member.getMemberName();
      boolean isDemoted = slowNames.contains(name);
      boolean isSlow =
          isSlow(member, medianMicros, hasBacklog)
              && (isDemoted
                  || fastNames.size() >= (member.isFarBehind() ? 1 : MIN_FAST_MEMBER_COUNT));
      if (isSlow == isDemoted) {
        differingTickCounts.remove(name);
        if (isDemoted && isMoveDue && member.isFarBehind() && !targetNames.isEmpty()) {
          member.moveSites(targetNames);
        }
      } else if (differingTickCounts.merge(
              name, isSevere(member, medianMicros) ? TICKS_PER_SEVERE_TICK : 1, Integer::sum)
          >= MIN_SLOW_TICK_COUNT) {
        differingTickCounts.remove(name);
        if (!slowNames.remove(name)) {
          slowNames.add(name);
          demotedMembers.increment();
          member.moveSites(targetNames);
        }
      }
      updateRelease(member, readyMembers.size());
      if (sparesLeader && name.equals(busyLeaderName) && tickCount >= nextLeaderMoveTick) {
        nextLeaderMoveTick = tickCount + MOVE_INTERVAL_TICK_COUNT;
        member.moveSites(targetNames);
      }
    }
  }

  /** Returns the delay of the second slowest member, or of the slowest that is not demoted. */
  int findPacingDelayMicros(List<? extends Member> readyMembers) {
    List<Integer> delays =
        readyMembers.stream()
            .filter(member -> !slowNames.contains(member.getMemberName()))
            .map(Member::getExecutionDelayMicros)
            .sorted(Comparator.reverseOrder())
            .toList();
    boolean skipsSlowest = delays.size() == readyMembers.size() && delays.size() > 1;
    return delays.isEmpty() ? Integer.MAX_VALUE : delays.get(skipsSlowest ? 1 : 0);
  }

  /** A follower's briefly lagging flush hides its delay, and must not excuse the leader. */
  private boolean isFarSlowerThanFollowers(Member leader, List<? extends Member> readyMembers) {
    int maxDelayMicros =
        (leader.getExecutionDelayMicros() - MIN_LEADER_EXCESS_MICROS) / MIN_LEADER_DELAY_FACTOR;
    List<? extends Member> fasterFollowers =
        readyMembers.stream()
            .filter(member -> !slowNames.contains(member.getMemberName()))
            .filter(
                member ->
                    member.isFlushLagging() || member.getExecutionDelayMicros() <= maxDelayMicros)
            .toList();
    return !leader.isFlushLagging()
        && fasterFollowers.size() >= MIN_FAST_MEMBER_COUNT
        && fasterFollowers.stream().filter(Member::isFlushLagging).count()
            <= fasterFollowers.size() / 2;
  }

  private void updateRelease(Member member, int readyCount) {
    String name = member.getMemberName();
    boolean isFirstInStorm =
        busyLeaderName != null
            && !name.equals(busyLeaderName)
            && !member.isFlushLagging()
            && readyCount - releasedNames.size() > MIN_FAST_MEMBER_COUNT + 1;
    if (!slowNames.contains(name)) {
      limitingTickCounts.remove(name);
      releasedNames.remove(name);
    } else if (member.getExecutionDelayMicros() < MIN_LIMITING_DELAY_MICROS) {
      limitingTickCounts.computeIfPresent(name, (_, count) -> Math.max(0, count - 1));
    } else if (limitingTickCounts.merge(name, 1, Integer::sum)
        >= (isFirstInStorm ? MIN_FIRST_LIMITING_TICK_COUNT : MIN_LIMITING_TICK_COUNT)) {
      releasedNames.add(name);
    }
  }

  /** A demoted member has less work, so it must come closer to the median to count as fast. */
  private boolean isSlow(Member member, long medianMicros, boolean hasBacklog) {
    long excessMicros = Math.max((MIN_DELAY_FACTOR - 1) * medianMicros, MIN_EXCESS_DELAY_MICROS);
    boolean isDemoted = slowNames.contains(member.getMemberName());
    // Without backlog, a moderate delay costs less than moving the sites.
    return member.isFarBehind()
        || isSevere(member, medianMicros)
        || (hasBacklog
            && member.getExecutionDelayMicros()
                >= medianMicros + excessMicros / (isDemoted ? 4 : 1));
  }

  private static boolean isSevere(Member member, long medianMicros) {
    return !member.isFlushLagging()
        && member.getExecutionDelayMicros()
            >= MIN_DELAY_FACTOR * medianMicros + MIN_SEVERE_EXCESS_MICROS;
  }

  /** Returns the second least delay in a storm, and {@link Integer#MAX_VALUE} otherwise. */
  int findFastMemberDelayMicros(List<? extends Member> readyMembers) {
    return busyLeaderName == null ? Integer.MAX_VALUE : findDelayMicros(readyMembers, 1);
  }

  private static int findMedianDelayMicros(List<? extends Member> members) {
    return findDelayMicros(members, MIN_FAST_MEMBER_COUNT - 1);
  }

  private static int findDelayMicros(List<? extends Member> members, int fasterCount) {
    return members.stream()
        .mapToInt(Member::getExecutionDelayMicros)
        .sorted()
        .skip(fasterCount)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }
}
