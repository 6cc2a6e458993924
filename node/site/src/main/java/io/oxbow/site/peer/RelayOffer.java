package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotRelay;
import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.replication.wire.SnapshotRequired;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.site.replica.CommittedPrefix;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Offers the chunks that arrive from the commit group to the site's other nodes. A node that misses
 * them makes this one scan its whole store, so the offer outlasts the installation. Owned by the
 * main loop.
 */
final class RelayOffer {
  private static final long LINGER_MILLIS = 5000;

  private final EventLoop loop;
  private final SnapshotSettings settings;
  private final Map<MessageLink, PeerState> sitePeersByLink = new HashMap<>();
  private final Set<MessageLink> offeredLinks = new HashSet<>();
  private @Nullable SnapshotRelay<MessageLink> relay;
  private EventLoop.@Nullable Timer lingerTimer;
  private Position base = Position.getDefaultInstance();
  private SnapshotRequired offer = SnapshotRequired.getDefaultInstance();

  RelayOffer(EventLoop loop, SnapshotSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  /** Starts to relay a transfer over {@code base}, or continues a prefetch with one. */
  void startRelay(Position base, Position target, boolean isPrefetch) {
    if (relay == null) {
      relay = new SnapshotRelay<>(target.getHistoryId(), settings);
    }
    this.base = base;
    offer = SnapshotRequired.newBuilder().setTarget(target).setPrefetch(isPrefetch).build();
    offeredLinks.clear();
  }

  /** Returns whether a peer could use the chunks of a transfer over {@code own}, after frames. */
  boolean hasPeerBehind(Position own) {
    return sitePeersByLink.values().stream()
        .anyMatch(peer -> canTakeChunks(peer, own) && peer.getPosition().getCsn() < own.getCsn());
  }

  /** Sends the offer, if there is one and {@code peer} needs the same chunks. */
  void sendOffer(MessageLink link, PeerState peer) {
    if (peer.isSameSite()) {
      sitePeersByLink.put(link, peer);
    }
    // An old peer may be unable to read the snapshot, which only its installation shows.
    if (relay != null
        && link.hasProtocol(LinkProtocol.RELEASE_0_7)
        && canTakeChunks(peer, base)
        && (offer.getPrefetch() || peer.getPosition().getCsn() == base.getCsn())
        && offeredLinks.add(link)) {
      relay.addPeer(link, chunk -> link.send(Envelope.newBuilder().setSnapshotChunk(chunk)));
      link.send(Envelope.newBuilder().setSnapshotRequired(offer));
    }
  }

  /** Permits another offer on {@code link}, since one can cross a change of the peer's state. */
  void renewOffer(MessageLink link) {
    offeredLinks.remove(link);
  }

  void addChunk(SnapshotChunk chunk) {
    if (relay != null) {
      relay.addChunk(chunk);
    }
  }

  /** Returns false if the request is for this node's own store. */
  boolean handleRequest(MessageLink link, SnapshotRequest request) {
    if (relay == null) {
      return false;
    }
    if (offer.getPrefetch()
        && request.getRangesList().stream()
            .anyMatch(range -> base.getPartitionsList().contains(range.getPartition()))) {
      relay.removePeer(link);
    }
    return relay.handleRequest(link, request);
  }

  void handleLinkClosed(MessageLink link) {
    sitePeersByLink.remove(link);
    offeredLinks.remove(link);
    if (relay != null) {
      relay.removePeer(link);
    }
  }

  void handleInstallation() {
    if (relay != null) {
      lingerTimer = loop.schedule(LINGER_MILLIS, this::stopRelay);
      relay.markComplete();
    }
  }

  void stopRelay() {
    SnapshotRelay<MessageLink> stopped = relay;
    relay = null;
    if (stopped != null && lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
      stopped.finishRounds();
    } else if (stopped != null) {
      stopped.withdrawOffer();
    }
  }

  private static boolean canTakeChunks(PeerState peer, Position own) {
    return peer.isSameSite()
        && peer.isAlive()
        && !peer.isReceivingSnapshot()
        && CommittedPrefix.isSameLineage(own, peer.getPosition());
  }
}
