package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.LinkProtocol;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Ends transfers between sites that another link has made redundant. All such links may share one
 * thin uplink, on which each copy delays the others. Closing a link discards its queue, and frees a
 * snapshot's receiver for another source. Owned by the main loop.
 */
final class RedundantTransfers {
  /** The selection changes briefly while links reopen and statuses cross. */
  private static final long DESELECTION_MILLIS = 1000;

  /** A shorter queue may hold only statuses, and costs less than a new link's set-up. */
  private static final long MIN_DISCARDED_BYTES = 16 << 10;

  /** Nodes that share one transfer finish it within this time of each other. */
  private static final long SHARED_TRANSFER_MILLIS = 2000;

  /** A snapshot from another site goes on if it is this many times as fast as the uplink's. */
  private static final long MIN_SPEEDUP = 4;

  private final SiteRouting routing;
  private final SnapshotHandoff handoff;

  /** For each link to another site that has carried data, the time since it last did. */
  private final Map<MessageLink, Long> deselectedMillisByLink = new HashMap<>();

  /** How long a node of this site has been ahead during this node's snapshot. */
  private long overtakenMillis;

  /** This node's position when it last left a snapshot for a peer's. */
  private @Nullable Position abandonedPosition;

  private boolean isSnapshotAtPeer;

  /**
   * Whether a node of this site is receiving a snapshot through its own uplink, at a useful rate.
   */
  private boolean isSnapshotOnUplink;

  RedundantTransfers(SiteRouting routing, SnapshotHandoff handoff) {
    this.routing = routing;
    this.handoff = handoff;
  }

  /**
   * Returns whether this node should leave a remote snapshot, because a node of its site has a
   * newer state. It holds for one tick at each position, since that peer may be unable to serve.
   */
  boolean isSnapshotAtPeer() {
    return isSnapshotAtPeer;
  }

  /** Takes the open link of each peer that has one, and the position of this node's commit log. */
  void handleTick(long elapsedMillis, Map<PeerState, MessageLink> linksByPeer, Position position) {
    deselectedMillisByLink.keySet().retainAll(linksByPeer.values());
    boolean isOvertaken =
        handoff.isReceiving()
            && !Objects.equals(position, abandonedPosition)
            && linksByPeer.keySet().stream().anyMatch(peer -> isAhead(peer, position));
    overtakenMillis = isOvertaken ? overtakenMillis + elapsedMillis : 0;
    isSnapshotAtPeer = overtakenMillis >= SHARED_TRANSFER_MILLIS;
    if (isSnapshotAtPeer) {
      abandonedPosition = position;
    }
    handoff.measureSource(elapsedMillis);
    isSnapshotOnUplink =
        linksByPeer.entrySet().stream()
            .anyMatch(entry -> hasCompetingSnapshot(entry.getKey(), entry.getValue()));
    linksByPeer.forEach(
        (peer, link) -> {
          if (!peer.isSameSite() && checkLinkRedundant(peer, link, elapsedMillis)) {
            link.close();
          }
        });
  }

  /** A peer of release 0.7.0 reports no rate. */
  private boolean hasCompetingSnapshot(PeerState peer, MessageLink link) {
    long bytesPerSecond = peer.getSnapshotBytesPerSecond();
    return peer.isSameSite()
        && peer.hasUplink()
        && (link.hasProtocol(LinkProtocol.RELEASE_0_8)
            ? bytesPerSecond > 0
                && bytesPerSecond * MIN_SPEEDUP >= handoff.getSourceBytesPerSecond()
            : peer.isReceivingSnapshot());
  }

  /**
   * A peer that still prefetches the new partitions has later commits, but cannot serve those. One
   * that has them is ahead even at the same CSN.
   */
  private boolean isAhead(PeerState peer, Position own) {
    Position other = peer.getPosition();
    return peer.isSameSite()
        && peer.isHealthy()
        && !peer.isReceivingSnapshot()
        && other.getHistoryId() == own.getHistoryId()
        && other.getSubscriptionVersion()
            >= Math.max(own.getSubscriptionVersion(), handoff.getTargetSubscriptionVersion())
        && (other.getCsn() > own.getCsn()
            || (other.getCsn() == own.getCsn()
                && other.getSubscriptionVersion() > own.getSubscriptionVersion()));
  }

  private boolean checkLinkRedundant(PeerState peer, MessageLink link, long elapsedMillis) {
    boolean isSource = handoff.isReceiving() && handoff.isSource(link);
    if (routing.carriesData(peer)) {
      deselectedMillisByLink.put(link, 0L);
      boolean isSlow = link.getSaturatedBytesPerSecond() < MessageLink.SLOW_BYTES_PER_SECOND;
      return isSource && (isSnapshotAtPeer || (isSnapshotOnUplink && isSlow));
    }
    if (routing.isSuspended(peer) && link.getQueuedBytes() > MIN_DISCARDED_BYTES) {
      return true;
    }
    if (!isSource && !deselectedMillisByLink.containsKey(link)) {
      return false;
    }
    return deselectedMillisByLink.merge(link, elapsedMillis, Long::sum) >= DESELECTION_MILLIS
        && (isSource || link.getQueuedBytes() > MIN_DISCARDED_BYTES);
  }
}
