package io.oxbow.site;

import io.oxbow.runtime.Environment;
import java.util.List;

/**
 * Decides whether this node carries its site's traffic to the commit group. There is no election:
 * while no peer of the site reports a working uplink, every node tries, and of those that succeed,
 * all but the first by name give up. An overlap only sends duplicates. Owned by the main loop.
 */
final class Uplink {
  private static final long REPORT_INTERVAL_MILLIS = 1000;

  /** The delay per earlier name before a node tries, so that normally only one does. */
  private static final long STAGGER_MILLIS = 200;

  private final String nodeName;
  private final List<PeerState> peers;
  private final Replica replica;
  private final SnapshotHandoff handoff;
  private final FeedSubscriber feed;
  private final Uploader uploader;
  private long vacantMillis;
  private long millisSinceReport;

  Uplink(
      Environment environment,
      SiteIdentity identity,
      List<PeerState> peers,
      Replica replica,
      SnapshotHandoff handoff,
      SiteSettings settings,
      Runnable onEvent) {
    this.nodeName = identity.nodeName();
    this.peers = peers.stream().filter(PeerState::isSameSite).toList();
    this.replica = replica;
    this.handoff = handoff;
    feed = new FeedSubscriber(environment, identity, replica, handoff, onEvent);
    uploader = new Uploader(environment, identity, replica, settings, onEvent);
  }

  /** Returns whether this node's own uplink works. */
  boolean isConnected() {
    return feed.isConnected() && (uploader.isConnected() || handoff.isReceiving());
  }

  /** Returns whether any node of the site is known to reach the commit group. */
  boolean isSiteConnected() {
    return feed.isConnected() || peers.stream().anyMatch(PeerState::hasUplink);
  }

  boolean isReceivingFrames() {
    return feed.isReceivingFrames();
  }

  long getCommitGroupCsn() {
    return feed.getCommitGroupCsn();
  }

  void handleTick(long elapsedMillis) {
    boolean vacant = peers.stream().noneMatch(PeerState::hasUplink);
    vacantMillis = vacant ? vacantMillis + elapsedMillis : 0;
    feed.handleTick(elapsedMillis);
    millisSinceReport += elapsedMillis;
    if (millisSinceReport >= REPORT_INTERVAL_MILLIS) {
      millisSinceReport = 0;
      uploader.sendReport();
    }
  }

  void handleHistoryChange() {
    uploader.reconnect();
  }

  /** Appends the feed's frames to the commit log if they are due, or if {@code isViewAwaited}. */
  void appendFrames(boolean isViewAwaited) {
    feed.appendDueFrames(
        isViewAwaited
            ? 0
            : FramePacer.computeIntervalMillis(
                replica.getTail().getSyncMillis(), uploader.getUnsentWriteCount()));
  }

  /** Opens or closes the links as the peers' state requires, and sends what is due. */
  void exchange() {
    boolean enabled = shouldConnect();
    feed.setEnabled(enabled);
    uploader.setEnabled(enabled && replica.hasState());
    feed.sendRequests();
    uploader.sendNextBlock();
  }

  private boolean shouldConnect() {
    int earlierPeerCount = 0;
    for (PeerState peer : peers) {
      boolean earlier = peer.getIdentity().name().compareTo(nodeName) < 0;
      if (peer.hasUplink() && (earlier || !isConnected())) {
        return false;
      }
      earlierPeerCount += earlier ? 1 : 0;
    }
    return feed.isConnected() || vacantMillis > earlierPeerCount * STAGGER_MILLIS;
  }
}
