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
 */
final class SiteRoute {
  /** The links to a site reopen, and a move reaches its nodes, within this time. */
  private static final long SETTLING_MILLIS = MessageLink.Timeouts.DEFAULT.connectMillis();

  private final SlowLinkDetector detector;
  private RouteMoves moves;
  private long stableMillis;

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
      setMoveCount(reported.getCount());
    }
  }

  /**
   * @param isLinked whether this node has any link to the site
   * @param selectedLink the link that this node has selected, if any
   */
  void handleTick(long elapsedMillis, boolean isLinked, @Nullable MessageLink selectedLink) {
    stableMillis = isLinked ? stableMillis + elapsedMillis : 0;
    if (selectedLink == null) {
      detector.handleIdleTick(elapsedMillis);
    } else if (detector.checkLinkSlow(selectedLink, elapsedMillis)) {
      setMoveCount(moves.getCount() + 1);
      // This discards the link's queue, and frees a snapshot's receiver for another source.
      selectedLink.close();
    }
    // A node that restarts adopts the reported timeout.
    if (moves.getTimeoutMillis() != detector.getTimeoutMillis()) {
      moves = moves.toBuilder().setTimeoutMillis(detector.getTimeoutMillis()).build();
    }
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

  private void setMoveCount(long count) {
    moves = moves.toBuilder().setCount(count).setTimeoutMillis(detector.getTimeoutMillis()).build();
    stableMillis = 0;
  }
}
