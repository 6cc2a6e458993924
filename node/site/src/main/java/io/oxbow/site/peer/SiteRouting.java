package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.RouteMoves;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.replica.HistoryRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which links carry data to and from the other sites of the replica set. All links between
 * two sites may share their uplinks, so data uses only a link that one of its ends has selected,
 * and those ends relay it within their sites. Owned by the main loop.
 *
 * <p>There is no election. A node selects one link to each other site, unless a serving node of its
 * own site has done so and takes precedence. Normally that leaves the link that the {@link
 * SiteRoute} prefers. Each part of a split site selects its own, and an overlap only sends
 * duplicates.
 */
final class SiteRouting {
  /** Longer than the feed's move to another member or node. */
  private static final long FEED_TIMEOUT_MILLIS = 5000;

  private final String nodeName;
  private final String siteName;
  private final Map<String, PeerState> peersByName;
  private final Function<PeerState, @Nullable MessageLink> linkFinder;
  private final Metrics metrics;
  private final Map<String, SiteRoute> routesBySite = new LinkedHashMap<>();
  private List<String> selectedPeerNames = List.of();
  private List<RouteMoves> routeMoves = List.of();
  private long millisWithoutFeed;

  /** The rates of this node's and this site's uplink while it is slow and busy; otherwise 0. */
  private long ownBackloggedBytesPerSecond;

  private long siteBackloggedBytesPerSecond;

  /**
   * @param linkFinder returns the open link on which a peer's status has arrived. A lease would not
   *     do for other sites, since it expires while one block crosses a slow uplink.
   */
  SiteRouting(
      SiteIdentity identity,
      Map<String, PeerState> peersByName,
      Function<PeerState, @Nullable MessageLink> linkFinder,
      Metrics metrics) {
    nodeName = identity.nodeName();
    siteName = identity.siteName();
    this.peersByName = peersByName;
    this.linkFinder = linkFinder;
    this.metrics = metrics;
  }

  List<RouteMoves> getRouteMoves() {
    return routeMoves;
  }

  /** Returns the nodes of this site whose leases have expired. */
  List<String> getUnreachablePeerNames() {
    return streamNames(peer -> peer.isSameSite() && !peer.isAlive()).toList();
  }

  /** Returns the other ends of the links that this node has selected. */
  List<String> getSelectedPeerNames() {
    return selectedPeerNames;
  }

  /** Returns whether the link to {@code peer} carries entries, frames and snapshot offers. */
  boolean carriesData(PeerState peer) {
    return peer.isSameSite() || (isSelected(peer) && !isSuspended(peer)) || isAheadOfLiveNode(peer);
  }

  /** Returns {@code backlogged_bytes_per_second} for a status to {@code peer}. */
  long getBackloggedBytesPerSecond(PeerState peer) {
    return peer.isSameSite() ? ownBackloggedBytesPerSecond : siteBackloggedBytesPerSecond;
  }

  /** Returns whether the link to {@code peer} may share a slow uplink for which data waits. */
  boolean crossesBackloggedUplink(PeerState peer) {
    return !peer.isSameSite()
        && (siteBackloggedBytesPerSecond > 0 || peer.getBackloggedBytesPerSecond() > 0);
  }

  private boolean isSelected(PeerState peer) {
    return selectedPeerNames.contains(getName(peer))
        || (peer.getSelectedPeerNames().contains(nodeName) && knowsLastMove(peer));
  }

  /** Returns whether either end has suspended the route to the site of {@code peer}. */
  boolean isSuspended(PeerState peer) {
    SiteRoute route = routesBySite.get(getSite(peer));
    return (route != null && route.getMoves().getIsSuspended())
        || peer.getRouteMoves().stream()
            .anyMatch(moves -> moves.getSite().equals(siteName) && moves.getIsSuspended());
  }

  /** A peer that has yet to learn of a move still selects the link that was found slow. */
  private boolean knowsLastMove(PeerState peer) {
    SiteRoute route = routesBySite.get(getSite(peer));
    long moveCount = route == null ? 0 : route.getMoves().getCount();
    return moveCount == 0
        || peer.getRouteMoves().stream()
            .anyMatch(moves -> moves.getSite().equals(siteName) && moves.getCount() >= moveCount);
  }

  /** A selected link may end at a node that has not followed a restore, and relays no frame. */
  private boolean isAheadOfLiveNode(PeerState peer) {
    for (PeerState other : peersByName.values()) {
      if (other.isAlive()
          && HistoryRule.isLaterGeneration(peer.getPosition(), other.getPosition())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether this node takes a snapshot that {@code peer} offers. A transfer interrupts the
   * node's frames, so another site is a source only while this site has no feed.
   */
  boolean acceptsSnapshot(PeerState peer) {
    return !peer.isDiskStalled() && (peer.isSameSite() || millisWithoutFeed >= FEED_TIMEOUT_MILLIS);
  }

  void setOwnBackloggedBytesPerSecond(long bytesPerSecond) {
    ownBackloggedBytesPerSecond = bytesPerSecond;
  }

  void handleTick(long elapsedMillis, boolean siteHasFeed) {
    siteBackloggedBytesPerSecond = ownBackloggedBytesPerSecond;
    boolean reachesOtherSite = false;
    for (PeerState peer : peersByName.values()) {
      if (peer.isAlive() && peer.isSameSite()) {
        siteBackloggedBytesPerSecond =
            Math.max(siteBackloggedBytesPerSecond, peer.getBackloggedBytesPerSecond());
      }
      reachesOtherSite |= peer.isAlive() && !peer.isSameSite();
    }
    // A feed's first frame may take long. After a cut of both, the feed gets the first attempt.
    if (siteHasFeed || siteBackloggedBytesPerSecond > 0) {
      millisWithoutFeed = 0;
    } else if (reachesOtherSite) {
      millisWithoutFeed += elapsedMillis;
    }
    List<String> sites =
        peersByName.values().stream()
            .filter(peer -> !peer.isSameSite())
            .map(SiteRouting::getSite)
            .toList();
    routesBySite.keySet().retainAll(sites);
    sites.forEach(site -> routesBySite.computeIfAbsent(site, _ -> new SiteRoute(site, metrics)));
    peersByName.values().forEach(this::adoptMoves);
    routesBySite.forEach(
        (site, route) -> {
          List<PeerState> linkedPeers = listLinkedPeers(site);
          MessageLink selectedLink =
              linkedPeers.stream()
                  .filter(peer -> selectedPeerNames.contains(getName(peer)) && !isSuspended(peer))
                  .findFirst()
                  .map(linkFinder)
                  .orElse(null);
          route.handleTick(
              elapsedMillis,
              !linkedPeers.isEmpty(),
              linkedPeers.stream().anyMatch(PeerState::isAlive),
              selectedLink,
              computeDetourRate(linkedPeers));
        });
    routeMoves =
        routesBySite.values().stream()
            .map(SiteRoute::getMoves)
            .filter(moves -> moves.getCount() > 0)
            .toList();
  }

  /** Returns {@code detourBytesPerSecond} of {@link SiteRoute#handleTick} for one site's nodes. */
  private long computeDetourRate(List<PeerState> linkedPeers) {
    if (linkedPeers.stream().noneMatch(PeerState::hasReportedUplink)) {
      return 0;
    }
    return linkedPeers.stream()
        .mapToLong(PeerState::getBackloggedBytesPerSecond)
        .filter(bytesPerSecond -> bytesPerSecond > 0)
        .reduce(siteBackloggedBytesPerSecond, Math::min);
  }

  /** Updates this node's selection. {@code isHealthy} is as in {@link PeerState#isHealthy}. */
  void selectLinks(boolean isHealthy) {
    List<String> names = new ArrayList<>();
    routesBySite.forEach((site, route) -> names.addAll(selectPeerNames(site, route, isHealthy)));
    selectedPeerNames = names;
  }

  private List<String> selectPeerNames(String site, SiteRoute route, boolean isHealthy) {
    List<PeerState> candidates = listLinkedPeers(site);
    if (candidates.isEmpty()) {
      return List.of();
    }
    List<String> ownNames =
        Stream.concat(Stream.of(nodeName), streamNames(PeerState::isSameSite)).sorted().toList();
    List<String> otherNames = streamNames(peer -> getSite(peer).equals(site)).sorted().toList();
    int ownRank = route.computeRank(nodeName, ownNames, otherNames);
    ToIntFunction<PeerState> rank =
        peer ->
            peer.isSameSite()
                ? route.computeRank(getName(peer), ownNames, otherNames)
                : route.computeRank(getName(peer), otherNames, ownNames);
    List<PeerState> selectedEnds = new ArrayList<>();
    for (PeerState peer : peersByName.values()) {
      boolean hasPrecedence =
          peer.isHealthy() == isHealthy ? rank.applyAsInt(peer) < ownRank : peer.isHealthy();
      if (peer.isServing() && hasPrecedence) {
        peer.getSelectedPeerNames().stream()
            .filter(otherNames::contains)
            .map(peersByName::get)
            .forEach(selectedEnds::add);
      }
    }
    candidates.sort(
        Comparator.comparing((PeerState peer) -> !peer.isHealthy()).thenComparingInt(rank));
    List<String> names = new ArrayList<>();
    for (PeerState candidate : candidates) {
      if (selectedEnds.stream().anyMatch(end -> isRelayedBy(candidate, end))) {
        continue;
      }
      // Each link that is selected briefly would send a window of duplicates.
      if (route.isSettling() && (ownRank > 0 || rank.applyAsInt(candidate) > 0)) {
        break;
      }
      selectedEnds.add(candidate);
      names.add(getName(candidate));
    }
    return names;
  }

  /**
   * Returns whether a link that ends at {@code end} makes one to {@code peer}, of the same site,
   * needless. A part of a split site selects a link itself, which is enough if this site is whole.
   */
  private boolean isRelayedBy(PeerState peer, PeerState end) {
    return !peer.isHealthy()
        || (end.isHealthy() && (!peer.isCutOffFrom(end) || getUnreachablePeerNames().isEmpty()));
  }

  private void adoptMoves(PeerState peer) {
    for (RouteMoves moves : peer.getRouteMoves()) {
      boolean namesThisSite = moves.getSite().equals(siteName);
      SiteRoute route = routesBySite.get(namesThisSite ? getSite(peer) : moves.getSite());
      if (route != null && (namesThisSite || peer.isSameSite())) {
        route.adoptMoves(moves);
      }
    }
  }

  private List<PeerState> listLinkedPeers(String site) {
    return peersByName.values().stream()
        .filter(peer -> getSite(peer).equals(site) && linkFinder.apply(peer) != null)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Stream<String> streamNames(Predicate<PeerState> filter) {
    return peersByName.values().stream().filter(filter).map(SiteRouting::getName);
  }

  private static String getSite(PeerState peer) {
    return peer.getIdentity().site();
  }

  private static String getName(PeerState peer) {
    return peer.getIdentity().name();
  }
}
