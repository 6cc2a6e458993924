package io.oxbow.commit.admission;

import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Spreads the feeds and the live uploads evenly over the members. A restart or a demotion moves
 * sites away from a member, and they would otherwise gather at the few members that have never had
 * one. Owned by the main loop.
 */
final class SiteBalancer {
  /** A member that has just recovered may be fast only because it has no sites. */
  static final int MIN_HEALTHY_TICK_COUNT = 200;

  /** A smaller difference between two members does not repay a move. */
  static final int TOLERATED_LINK_COUNT = 4;

  private static final int LINKS_PER_TOLERATED_LINK = 20;

  /**
   * A move delays a site's verdicts for about 0.1 s. With one in each tick for this many links, it
   * delays 0.2% of the fleet's.
   */
  private static final int LINK_TICKS_PER_MOVE = 500;

  enum LinkKind {
    FEED,
    LIVE_UPLOAD
  }

  /** What the leader knows of a ready member. */
  interface Member {
    String getMemberName();

    int countLinks(LinkKind kind);

    /** Asks one site to move its link to {@code memberName}. The site may stay. */
    void offerMove(LinkKind kind, String memberName);
  }

  private final Metrics.Counter offeredMoves;

  /** The sum of each tick's links, less {@link #LINK_TICKS_PER_MOVE} for each move that was due. */
  private final Map<LinkKind, Integer> linkTickCounts = new EnumMap<>(LinkKind.class);

  /** The consecutive ticks in which each member has been ready and not strained. */
  private Map<String, Integer> healthyTickCounts = Map.of();

  SiteBalancer(Metrics metrics) {
    offeredMoves =
        metrics.getCounter("commit_offered_moves", "Links asked to move to a member with fewer");
  }

  void handleTick(List<? extends Member> readyMembers, Predicate<String> isStrained) {
    Map<String, Integer> tickCounts = new HashMap<>();
    List<Member> targets = new ArrayList<>();
    for (Member member : readyMembers) {
      String name = member.getMemberName();
      int count = isStrained.test(name) ? 0 : healthyTickCounts.getOrDefault(name, 0) + 1;
      tickCounts.put(name, Math.min(count, MIN_HEALTHY_TICK_COUNT));
      if (count >= MIN_HEALTHY_TICK_COUNT) {
        targets.add(member);
      }
    }
    healthyTickCounts = tickCounts;
    if (!targets.isEmpty()) {
      for (LinkKind kind : LinkKind.values()) {
        offerMoves(kind, readyMembers, targets);
      }
    }
  }

  private void offerMoves(LinkKind kind, List<? extends Member> sources, List<Member> targets) {
    int totalCount = sources.stream().mapToInt(member -> member.countLinks(kind)).sum();
    int linkTickCount = linkTickCounts.getOrDefault(kind, 0) + totalCount;
    linkTickCounts.put(kind, linkTickCount % LINK_TICKS_PER_MOVE);
    Comparator<Member> byLoad = Comparator.comparingInt(member -> member.countLinks(kind));
    Member source = Collections.max(sources, byLoad);
    Member target = Collections.min(targets, byLoad);
    int toleratedCount = Math.max(TOLERATED_LINK_COUNT, totalCount / LINKS_PER_TOLERATED_LINK);
    if (source.countLinks(kind) - target.countLinks(kind) > toleratedCount) {
      for (int count = linkTickCount / LINK_TICKS_PER_MOVE; count > 0; count--) {
        source.offerMove(kind, target.getMemberName());
        offeredMoves.increment();
      }
    }
  }
}
