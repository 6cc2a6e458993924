package io.oxbow.site.peer;

import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.PathTrial;
import io.oxbow.replication.wire.PeerStatus;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.RouteMoves;
import io.oxbow.replication.wire.SnapshotRequired;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Release;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.HistoryRule;
import io.oxbow.site.replica.Replica;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Continuous anti-entropy with one peer over one link. Each end reports its state, and streams what
 * the other lacks; an interrupted exchange keeps its progress. Owned by the main loop.
 */
public final class AntiEntropySession {
  /** Far above any sender's window, so that only a faulty peer reaches it. */
  private static final long MAX_HELD_BYTES = 64 << 20;

  /** The statuses of nine links to a site, one in each tick, take a quarter of 256 kbit/s. */
  private static final long SLOW_STATUS_INTERVAL_MILLIS = 1000;

  /** What this node tells its peers about its role. */
  public record Flags(
      boolean ready,
      boolean hasUplink,
      boolean claimsUplink,
      boolean hasSlowTransfer,
      boolean receivingSnapshot,
      boolean urgent,
      boolean diskStalled,
      boolean lacksSpace,
      long uploadDelayMillis,
      String restoringMember,
      PathTrial requestedTrial,
      boolean hasFasterPath) {}

  private final MessageLink link;
  private final PeerState peer;
  private final Replica replica;
  private final SnapshotHandoff handoff;
  private final SiteRouting routing;
  private final SiteSettings settings;

  /** Null until the peer's first status. */
  private @Nullable PeerSender sender;

  /** Blocks that build on commits which this node has not published yet. */
  private final ArrayDeque<Block> heldBlocks = new ArrayDeque<>();

  private long heldBytes;
  private long heldMillis;
  private long behindMillis;
  private long consumedBlockBytes;
  private boolean isRelayDue;

  private VersionVector initialPeerVector = VersionVector.EMPTY;
  private long initialPeerCsn;

  /** The sum of what the blocks on this link have said of the peer's view. */
  private VersionVector peerView = VersionVector.EMPTY;

  private @Nullable Position reportedPosition;
  private @Nullable Flags reportedFlags;
  private List<String> reportedSelection = List.of();
  private List<RouteMoves> reportedMoves = List.of();
  private VersionVector reportedCommitted = VersionVector.EMPTY;
  private VersionVector reportedDurable = VersionVector.EMPTY;
  private long reportedDurableCsn;
  private long reportedBlockBytes;
  private long millisSinceHeartbeat;
  private long unreportedFrameBytes;

  AntiEntropySession(
      MessageLink link,
      PeerState peer,
      Replica replica,
      SnapshotHandoff handoff,
      SiteRouting routing,
      SiteSettings settings) {
    this.link = link;
    this.peer = peer;
    this.replica = replica;
    this.handoff = handoff;
    this.routing = routing;
    this.settings = settings;
  }

  MessageLink getLink() {
    return link;
  }

  /** Returns whether the peer's first status has arrived on this link. */
  boolean hasStatus() {
    return sender != null;
  }

  /** Returns whether entries or frames of another site were taken since the last call. */
  boolean takeRelayRequest() {
    boolean wasDue = isRelayDue;
    isRelayDue = false;
    return wasDue;
  }

  /** Returns whether the published view covers what the peer had when the link opened. */
  boolean isCaughtUp() {
    return hasPeerCommits() && (isOtherHistory() || replica.isPublished(initialPeerVector));
  }

  /** Does the same as {@link #isCaughtUp} for the commits alone. */
  boolean hasPeerCommits() {
    return sender != null
        && !isBehind()
        && (isOtherHistory() || replica.getCsn() >= initialPeerCsn);
  }

  private boolean isOtherHistory() {
    return peer.getPosition().getHistoryId() != replica.getCommitLog().getPosition().getHistoryId();
  }

  /** Returns whether the commit log lacks commits that the peer had when the link opened. */
  boolean isBehind() {
    Position own = replica.getCommitLog().getPosition();
    return own.getCsn() < initialPeerCsn && !HistoryRule.areUnrelated(own, peer.getPosition());
  }

  /**
   * Returns whether this node has been unable to take the peer's entries for too long, or has
   * lacked commits that the peer may have shown while it was alone.
   */
  boolean isStalled() {
    return Math.max(heldMillis, isBehind() ? behindMillis : 0)
        >= settings.siteFailureTimeoutMillis();
  }

  boolean hasHeldBlocks() {
    return !heldBlocks.isEmpty();
  }

  void handleMessage(Envelope message) {
    if (message.hasPeerStatus()) {
      handleStatus(message.getPeerStatus());
    } else if (sender == null) {
      throw new MalformedDataException(message.getBodyCase() + " precedes the first status");
    } else if (message.hasBlock()) {
      handleBlock(message.getBlock());
    } else if (message.hasFrame()) {
      unreportedFrameBytes += message.getFrame().getSerializedSize();
      boolean applicable =
          CommittedPrefix.isSameLineage(peer.getPosition(), replica.getCommitLog().getPosition())
              && !handoff.isReceiving();
      if (applicable && !replica.getCommitLog().appendFrame(message.getFrame())) {
        link.close();
      }
      isRelayDue = !peer.isSameSite();
    } else if (!message.hasSnapshotRequired() || acceptsOffer(message.getSnapshotRequired())) {
      handoff.handleMessage(link, message);
    }
    long intervalMillis = allowsSlowStatuses() ? SLOW_STATUS_INTERVAL_MILLIS : 0;
    peer.renewLease(
        settings.siteFailureTimeoutMillis() + 2 * (getQueueingMillis() + intervalMillis));
  }

  /**
   * A peer with a newer subscription may have an older CSN. It serves no transfer until it has this
   * node's CSN, and this node would take nothing from its uplink meanwhile. The peer offers again.
   */
  private boolean acceptsOffer(SnapshotRequired offer) {
    Position own = replica.getCommitLog().getPosition();
    Position target = offer.getTarget();
    return routing.acceptsSnapshot(peer)
        && (offer.getPrefetch()
            || target.getHistoryId() != own.getHistoryId()
            || Math.max(target.getCsn(), peer.getPosition().getCsn()) >= own.getCsn());
  }

  void handleTick(long elapsedMillis) {
    heldMillis = heldBlocks.isEmpty() ? 0 : heldMillis + elapsedMillis;
    // The lease may expire while one frame arrives.
    behindMillis = peer.isHealthy() && isBehind() ? behindMillis + elapsedMillis : 0;
    if (sender != null) {
      sender.handleTick();
    }
    handoff.getRelayOffer().renewOffer(link);
    // The status doubles as the heartbeat.
    millisSinceHeartbeat += elapsedMillis;
    long intervalMillis = hasSlowStatuses() ? SLOW_STATUS_INTERVAL_MILLIS : 0;
    if (millisSinceHeartbeat >= Math.max(intervalMillis, getQueueingMillis() / 2)) {
      millisSinceHeartbeat = 0;
      reportedFlags = null;
    }
  }

  private boolean allowsSlowStatuses() {
    return routing.crossesBackloggedUplink(peer) && link.hasProtocol(LinkProtocol.RELEASE_0_8);
  }

  /** A peer that sends data needs current statuses, or it would send duplicates. */
  private boolean hasSlowStatuses() {
    return allowsSlowStatuses() && !routing.carriesData(peer);
  }

  /**
   * Returns the round trip of a link to another site if it is long, and otherwise 0. The heartbeats
   * of nine such links would fill a thin uplink, so they and the lease slow down with it.
   */
  private long getQueueingMillis() {
    long roundTripMillis = link.getRoundTripMillis();
    return roundTripMillis >= settings.siteFailureTimeoutMillis() ? roundTripMillis : 0;
  }

  /** Sends what the peer lacks. */
  void exchange(Flags flags, boolean hasFeed, FanOut fanOut) {
    // The status goes first, since the peer interprets frames by the position in it.
    sendStatus(flags);
    if (sender != null && routing.carriesData(peer)) {
      // This offer precedes the sender's own, which would cost a scan.
      handoff.getRelayOffer().sendOffer(link, peer);
      if (handoff.isDraining()) {
        sender.markAllOverdue();
      }
      sender.sendMissing(fanOut.getMode(peer), hasFeed);
    }
    // Replies wait for these messages, and the round goes on with the upload and the view.
    link.flush();
  }

  private void handleStatus(PeerStatus status) {
    if (sender == null) {
      peer.clearVectors();
    }
    boolean wasUrgent = peer.isUrgent();
    peer.applyStatus(status, replica.getCommittedVector());
    if (sender == null) {
      sender = new PeerSender(link, peer, replica, handoff, settings);
      initialPeerVector = peer.getReceivedVector();
      initialPeerCsn = peer.getPosition().getCsn();
    }
    if (peer.isUrgent() && !wasUrgent) {
      // Its new clients may come from a failed node, whose last batch it never got.
      sender.markAllOverdue();
    }
    if (peer.isDiskStalled()) {
      handoff.handleStalledPeer(link);
    }
    sender.setConsumedBlockBytes(status.getConsumedBlockBytes());
  }

  private void handleBlock(Block block) {
    heldBytes += block.getSerializedSize();
    if (heldBytes > MAX_HELD_BYTES) {
      throw new MalformedDataException("peer sent " + heldBytes + " bytes beyond its window");
    }
    peer.addReceived(Vectors.fromWire(block.getEnd()));
    heldBlocks.add(block);
  }

  /** Takes the blocks that have become applicable. */
  void consumeBlocks() {
    try {
      while (!heldBlocks.isEmpty()) {
        Block block = heldBlocks.getFirst();
        VersionVector base = Vectors.fromWire(block.getBase());
        if (!replica.canReceiveEntries(base)
            || HistoryRule.areUnrelated(replica.getPrefix().getPosition(), peer.getPosition())) {
          return;
        }
        replica.receiveEntries(Blocks.decodeEntries(block));
        if (block.hasView()) {
          peerView = peerView.merge(Vectors.fromWire(block.getView()));
          replica.addPeerView(link.getPeerName(), peerView);
        }
        heldBlocks.removeFirst();
        heldBytes -= block.getSerializedSize();
        heldMillis = 0;
        consumedBlockBytes += block.getRawBytes();
        isRelayDue = !peer.isSameSite();
      }
    } catch (MalformedDataException e) {
      heldBlocks.clear();
      link.closeMalformed(e);
    }
  }

  private void sendStatus(Flags flags) {
    CommitLog commitLog = replica.getCommitLog();
    TentativeLog tail = replica.getTail();
    Position position = commitLog.getPosition();
    boolean lineageChanged =
        reportedPosition == null || !CommittedPrefix.isSameLineage(position, reportedPosition);
    // What was merely received is not worth a message, since its sync will cause one shortly.
    boolean synced =
        !reportedDurable.dominates(tail.getDurableVector())
            || reportedDurableCsn != commitLog.getDurableCsn();
    boolean windowHalfUsed =
        consumedBlockBytes - reportedBlockBytes + unreportedFrameBytes
            >= settings.sitePeerWindowBytes() / 2;
    if (!lineageChanged
        && (hasSlowStatuses() ? reportedFlags != null : flags.equals(reportedFlags))
        && routing.getRouteMoves().equals(reportedMoves)
        && routing.getSelectedPeerNames().equals(reportedSelection)
        && !(synced && peer.isUrgent())
        && !windowHalfUsed) {
      return;
    }
    VersionVector newlyCommitted = replica.getCommittedVector().subtract(reportedCommitted);
    PeerStatus.Builder status = PeerStatus.newBuilder();
    if (peer.isSameSite() && !flags.requestedTrial().getNodeName().isEmpty()) {
      status.setRequestedTrial(flags.requestedTrial());
    }
    link.send(
        Envelope.newBuilder()
            .setPeerStatus(
                status
                    .setPosition(
                        lineageChanged ? position : position.toBuilder().clearPartitions().build())
                    .setDurableCsn(commitLog.getDurableCsn())
                    .setReceived(Vectors.toWire(newlyCommitted.merge(tail.getReceivedVector())))
                    .setDurable(Vectors.toWire(newlyCommitted.merge(tail.getDurableVector())))
                    .setConsumedBlockBytes(consumedBlockBytes)
                    .setSoftwareVersion(lineageChanged ? Release.VERSION : "")
                    .setFeatureVersion(lineageChanged ? FeatureVersion.CURRENT : 0)
                    .setUploadDelayMillis(flags.uploadDelayMillis())
                    .setRestoringMember(flags.restoringMember())
                    .setDivergedRange(handoff.getRepairSources().formatDivergedRange())
                    .setReady(flags.ready())
                    .setUrgent(flags.urgent())
                    .setDiskStalled(flags.diskStalled())
                    .setLacksSpace(flags.lacksSpace())
                    .setHasUplink(flags.hasUplink())
                    .setClaimsUplink(flags.claimsUplink())
                    .setHasSlowTransfer(flags.hasSlowTransfer())
                    .setHasFasterPath(flags.hasFasterPath())
                    .setSnapshotBytesPerSecond(handoff.getSourceBytesPerSecond())
                    .setBackloggedBytesPerSecond(routing.getBackloggedBytesPerSecond(peer))
                    .addAllSelectedPeers(routing.getSelectedPeerNames())
                    .addAllRouteMoves(routing.getRouteMoves())
                    .addAllUnreachablePeers(
                        peer.isSameSite() ? List.of() : routing.getUnreachablePeerNames())
                    .setReceivingSnapshot(flags.receivingSnapshot())));
    reportedPosition = position;
    reportedFlags = flags;
    reportedSelection = routing.getSelectedPeerNames();
    reportedMoves = routing.getRouteMoves();
    reportedCommitted = replica.getCommittedVector();
    reportedDurable = tail.getDurableVector();
    reportedDurableCsn = commitLog.getDurableCsn();
    reportedBlockBytes = consumedBlockBytes;
    unreportedFrameBytes = 0;
  }
}
