package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.site.replica.HistoryRule;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which links carry data to and from the other sites of the replica set. All links between
 * two sites may share their uplinks, so data uses only a link that one of its ends has selected,
 * and those ends relay it within their sites. Owned by the main loop.
 *
 * <p>There is no election. A node selects one link to each other site, unless a serving node of its
 * own site has done so and takes precedence. Normally that leaves the link between the two first
 * nodes by name. Each part of a split site selects its own, and an overlap only sends duplicates.
 */
final class SiteRouting {
  /** Longer than the feed's move to another member or node. */
  private static final long FEED_TIMEOUT_MILLIS = 5000;

  /** The links to a site reopen within this time of each other after a cut. */
  private static final long RECONNECT_MILLIS = MessageLink.Timeouts.DEFAULT.connectMillis();

  private final String nodeName;
  private final Map<String, PeerState> peersByName;
  private final Map<String, Long> linkedMillisBySite = new HashMap<>();
  private List<String> selectedPeerNames = List.of();
  private long millisWithoutFeed;

  SiteRouting(String nodeName, Map<String, PeerState> peersByName) {
    this.nodeName = nodeName;
    this.peersByName = peersByName;
  }

  /** Returns the other ends of the links that this node has selected. */
  List<String> getSelectedPeerNames() {
    return selectedPeerNames;
  }

  /** Returns whether the link to {@code peer} carries entries, frames and snapshot offers. */
  boolean carriesData(PeerState peer) {
    return peer.isSameSite()
        || selectedPeerNames.contains(getName(peer))
        || peer.getSelectedPeerNames().contains(nodeName)
        || isAheadOfLiveNode(peer);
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

  void handleTick(long elapsedMillis, boolean siteHasFeed) {
    linkedMillisBySite.replaceAll((_, millis) -> millis + elapsedMillis);
    millisWithoutFeed = siteHasFeed ? 0 : millisWithoutFeed + elapsedMillis;
  }

  /**
   * Updates this node's selection.
   *
   * @param isHealthy whether this node is ready and its disk is neither stalled nor too full
   * @param linkedPeers the peers whose status has arrived on an open link. A lease would not do for
   *     other sites, since it expires while one block crosses a slow uplink.
   */
  void selectLinks(boolean isHealthy, Collection<PeerState> linkedPeers) {
    Map<String, PeerState> selectedBySite = new LinkedHashMap<>();
    for (PeerState peer : linkedPeers) {
      if (!peer.isSameSite()) {
        selectedBySite.merge(peer.getIdentity().site(), peer, SiteRouting::choosePeer);
      }
    }
    linkedMillisBySite.keySet().retainAll(selectedBySite.keySet());
    selectedBySite.keySet().forEach(site -> linkedMillisBySite.putIfAbsent(site, 0L));
    selectedBySite.values().removeIf(this::mayPreferredLinkOpen);
    for (PeerState peer : linkedPeers) {
      boolean hasPrecedence =
          peer.isHealthy() == isHealthy ? getName(peer).compareTo(nodeName) < 0 : peer.isHealthy();
      if (peer.isServing() && hasPrecedence) {
        for (String name : peer.getSelectedPeerNames()) {
          PeerState selected = peersByName.get(name);
          if (selected != null) {
            // That peer may reach only a node which can relay nothing.
            selectedBySite.computeIfPresent(
                selected.getIdentity().site(),
                (_, own) -> own.isHealthy() && !selected.isHealthy() ? own : null);
          }
        }
      }
    }
    selectedPeerNames = selectedBySite.values().stream().map(SiteRouting::getName).toList();
  }

  /**
   * Returns whether a link between earlier names may be about to replace that to {@code candidate}.
   * Each link that is selected briefly would send a window of duplicates.
   */
  private boolean mayPreferredLinkOpen(PeerState candidate) {
    String site = candidate.getIdentity().site();
    return linkedMillisBySite.getOrDefault(site, 0L) < RECONNECT_MILLIS
        && peersByName.values().stream()
            .anyMatch(
                peer ->
                    peer.isSameSite()
                        ? getName(peer).compareTo(nodeName) < 0
                        : peer.getIdentity().site().equals(site)
                            && getName(peer).compareTo(getName(candidate)) < 0);
  }

  private static PeerState choosePeer(PeerState first, PeerState second) {
    if (first.isHealthy() != second.isHealthy()) {
      return first.isHealthy() ? first : second;
    }
    return getName(first).compareTo(getName(second)) < 0 ? first : second;
  }

  private static String getName(PeerState peer) {
    return peer.getIdentity().name();
  }
}
