package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.RouteMoves;
import io.oxbow.runtime.Metrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order of preference among the links to one other site. It depends only on a count of moves,
 * of which every node of both sites adopts the highest, so they agree on one link. An end of that
 * link raises the count if the link is slow. Owned by the main loop.
 *
 * <p>If both sites reach the commit group, all data on the route also travels through that group.
 * So the route is <em>suspended</em> while data waits for this site's slow uplink, which the route
 * probably shares, unless the route is much faster.
 */
final class SiteRoute {
  /** The links to a site reopen, and a move reaches its nodes, within this time. */
  private static final long SETTLING_MILLIS = MessageLink.Timeouts.DEFAULT.connectMillis();

  /** A route that is this many times as fast as an uplink is not suspended for it. */
  private static final long MIN_SPEEDUP = 4;

  /** A suspended route measures nothing, so it tries its next link after this long. */
  private static final long RATE_EXPIRY_MILLIS = 30_000;

  private final SlowLinkDetector detector;
  private RouteMoves moves;
  private long stableMillis;
  private long reachableMillis;
  private long rateAgeMillis;

  SiteRoute(String site, Metrics metrics) {
    moves = RouteMoves.newBuilder().setSite(site).build();
    detector = new SlowLinkDetector(metrics);
  }

  RouteMoves getMoves() {
    return moves;
  }

  void adoptMoves(RouteMoves reported) {
    if (reported.getCount() > moves.getCount()) {
      detector.setTimeoutMillis(reported.getTimeoutMillis());
      setMoveCount(reported.getCount(), reported.getCompetingBytesPerSecond());
    }
  }

  /**
   * @param isLinked whether this node has any link to the site
   * @param isReachable whether any node of the site has a lease
   * @param selectedLink the link that this node has selected, if any carries data
   * @param detourBytesPerSecond the rate through the commit group while data waits for this site's
   *     slow uplink and the other site has one; otherwise 0
   */
  void handleTick(
      long elapsedMillis,
      boolean isLinked,
      boolean isReachable,
      @Nullable MessageLink selectedLink,
      long detourBytesPerSecond) {
    stableMillis = isLinked ? stableMillis + elapsedMillis : 0;
    reachableMillis = isReachable ? reachableMillis + elapsedMillis : 0;
    rateAgeMillis += isReachable ? elapsedMillis : 0;
    long minBytesPerSecond =
        Math.min(MIN_SPEEDUP * detourBytesPerSecond, MessageLink.SLOW_BYTES_PER_SECOND);
    if (selectedLink == null) {
      detector.handleIdleTick(elapsedMillis);
    } else if (selectedLink.getSaturatedBytesPerSecond() < minBytesPerSecond) {
      leaveLink(selectedLink, selectedLink.getSaturatedBytesPerSecond());
    } else if (detector.checkLinkSlow(selectedLink, elapsedMillis)) {
      leaveLink(selectedLink, 0);
    }
    long bytesPerSecond =
        rateAgeMillis < RATE_EXPIRY_MILLIS ? moves.getCompetingBytesPerSecond() : 0;
    // After a cut of both, the uplink gets the time to resume its transfer first.
    boolean isSuspended =
        bytesPerSecond > 0
            && (bytesPerSecond < minBytesPerSecond
                || (moves.getIsSuspended() && reachableMillis < SETTLING_MILLIS));
    // A node that restarts adopts the reported timeout and rate.
    moves =
        moves.toBuilder()
            .setTimeoutMillis(detector.getTimeoutMillis())
            .setCompetingBytesPerSecond(bytesPerSecond)
            .setIsSuspended(isSuspended)
            .build();
  }

  private void leaveLink(MessageLink link, long competingBytesPerSecond) {
    setMoveCount(moves.getCount() + 1, competingBytesPerSecond);
    // This discards the link's queue, and frees a snapshot's receiver for another source.
    link.close();
  }

  /** Returns whether the preferred link may not have opened, or been selected, yet. */
  boolean isSettling() {
    return stableMillis < SETTLING_MILLIS;
  }

  /**
   * Returns the index of {@code nodeName} in its site's order of preference. Each move replaces
   * both ends of the preferred link, and successive moves try every pair.
   *
   * @param siteNodeNames the sorted names of that node's site
   * @param otherNodeNames the sorted names of the site at the other end
   */
  int computeRank(String nodeName, List<String> siteNodeNames, List<String> otherNodeNames) {
    long count = moves.getCount();
    long offset =
        siteNodeNames.getFirst().compareTo(otherNodeNames.getFirst()) < 0
            ? count
            : count % otherNodeNames.size() + count / otherNodeNames.size();
    return Math.floorMod(siteNodeNames.indexOf(nodeName) - offset, siteNodeNames.size());
  }

  private void setMoveCount(long count, long competingBytesPerSecond) {
    moves =
        moves.toBuilder()
            .setCount(count)
            .setCompetingBytesPerSecond(competingBytesPerSecond)
            .build();
    rateAgeMillis = 0;
    stableMillis = 0;
  }
}
