package io.oxbow.commit.admission;

import io.oxbow.commit.settings.PlacementSettings;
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
  private static final int LINKS_PER_TOLERATED_LINK = 20;

  /** A storm demotes a member every few seconds, and two members cannot carry all its feeds. */
  private static final int STORM_HEALTH_DIVISOR = 4;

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

  private final int minHealthyTickCount;
  private final int toleratedLinkCount;
  private final int linkTicksPerMove;
  private final Metrics.Counter offeredMoves;

  /** The sum of each tick's links, less {@link #linkTicksPerMove} for each move that was due. */
  private final Map<LinkKind, Integer> linkTickCounts = new EnumMap<>(LinkKind.class);

  /** The consecutive ticks in which each member has been ready and not strained. */
  private Map<String, Integer> healthyTickCounts = Map.of();

  private boolean isStorm;

  SiteBalancer(PlacementSettings settings, Metrics metrics) {
    minHealthyTickCount = (int) (settings.healthyMillis() / AdmissionTerm.TICK_MILLIS);
    toleratedLinkCount = settings.toleratedLinkCount();
    linkTicksPerMove = (int) (settings.linkMoveIntervalMillis() / AdmissionTerm.TICK_MILLIS);
    offeredMoves =
        metrics.getCounter("commit_offered_moves", "Links asked to move to a member with fewer");
  }

  void setStorm(boolean isStorm) {
    this.isStorm = isStorm;
  }

  void handleTick(List<? extends Member> readyMembers, Predicate<String> isStrained) {
    Map<String, Integer> tickCounts = new HashMap<>();
    List<Member> targets = new ArrayList<>();
    for (Member member : readyMembers) {
      String name = member.getMemberName();
      int count = isStrained.test(name) ? 0 : healthyTickCounts.getOrDefault(name, 0) + 1;
      tickCounts.put(name, Math.min(count, minHealthyTickCount));
      if (count >= Math.ceilDiv(minHealthyTickCount, isStorm ? STORM_HEALTH_DIVISOR : 1)) {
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
    linkTickCounts.put(kind, linkTickCount % linkTicksPerMove);
    Comparator<Member> byLoad = Comparator.comparingInt(member -> member.countLinks(kind));
    Member source = Collections.max(sources, byLoad);
    Member target = Collections.min(targets, byLoad);
    int toleratedCount = Math.max(toleratedLinkCount, totalCount / LINKS_PER_TOLERATED_LINK);
    if (source.countLinks(kind) - target.countLinks(kind) > toleratedCount) {
      for (int count = linkTickCount / linkTicksPerMove; count > 0; count--) {
        source.offerMove(kind, target.getMemberName());
        offeredMoves.increment();
      }
    }
  }
}
