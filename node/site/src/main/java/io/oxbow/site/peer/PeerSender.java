package io.oxbow.site.peer;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.HistoryRule;
import io.oxbow.site.replica.Replica;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of anti-entropy on one peer link: missing commits first, then missing tentative
 * entries in tentative order, each within a window. Owned by the main loop.
 *
 * <p>What this node accepted, or got from the commit group, goes out when {@link FanOut} says. What
 * it got from another peer has most likely reached this peer too, so it is relayed only once it is
 * overdue. A peer of another site has no other source ({@link SiteRouting}), so it does not wait.
 */
final class PeerSender {
  /** A peer decodes a block on its main loop. Only uploads gain from larger ones. */
  private static final int MAX_BLOCK_BYTES = 128 << 10;

  /** Bounds the frames that wait in a peer's memory for its disk, during a long catch-up. */
  private static final long MAX_UNSYNCED_FRAME_BYTES = 32 << 20;

  private final MessageLink link;
  private final PeerState peer;
  private final Replica replica;
  private final SnapshotHandoff handoff;
  private final SiteSettings settings;

  private VersionVector sentVector = VersionVector.EMPTY;
  private VersionVector announcedCommitted = VersionVector.EMPTY;
  private VersionVector announcedView = VersionVector.EMPTY;
  private long sentBlockBytes;
  private long consumedBlockBytes;
  private long sentCsn;
  private boolean snapshotOffered;

  /** Whether the commit group agrees with this node on the range on which the peer diverged. */
  private @Nullable CompletableFuture<Boolean> sourceVerification;

  /** Whether a window stopped the last sending, which then continues as soon as it can. */
  private boolean windowFull;

  private long tickCount;
  private VersionVector vectorAtTick = VersionVector.EMPTY;
  private VersionVector overdueVector = VersionVector.EMPTY;
  private long csnAtTick;
  private long overdueCsn;

  PeerSender(
      MessageLink link,
      PeerState peer,
      Replica replica,
      SnapshotHandoff handoff,
      SiteSettings settings) {
    this.handoff = handoff;
    this.link = link;
    this.peer = peer;
    this.replica = replica;
    this.settings = settings;
    markAllOverdue();
  }

  /** Relays all that this node holds now, without the wait for another node to send it. */
  void markAllOverdue() {
    vectorAtTick = replica.getTail().getReceivedVector();
    overdueVector = vectorAtTick;
    csnAtTick = replica.getCommitLog().getCsn();
    overdueCsn = csnAtTick;
  }

  void setConsumedBlockBytes(long bytes) {
    consumedBlockBytes = bytes;
  }

  void handleTick() {
    snapshotOffered = false;
    // A peer reports at least once a tick, so what is two ticks old has had time to be reported.
    if (++tickCount % 2 == 0) {
      overdueVector = vectorAtTick;
      vectorAtTick = replica.getTail().getReceivedVector();
      overdueCsn = csnAtTick;
      csnAtTick = replica.getCommitLog().getCsn();
    }
  }

  /** Sends what the windows allow. {@code hasFeed} says that the commit group feeds this node. */
  void sendMissing(FanOut.Mode mode, boolean hasFeed) {
    if (mode == FanOut.Mode.NOTHING && !windowFull) {
      return;
    }
    if (mode == FanOut.Mode.EVERYTHING) {
      markAllOverdue();
    }
    windowFull = false;
    sendCommits(hasFeed);
    sendEntries();
  }

  private void sendCommits(boolean hasFeed) {
    CommitLog commitLog = replica.getCommitLog();
    Position own = commitLog.getPosition();
    Position other = peer.getPosition();
    if (peer.isReceivingSnapshot()) {
      sentCsn = 0;
      return;
    }
    if (!CommittedPrefix.isSameLineage(own, other)) {
      // Of two unrelated histories, the one that the commit group feeds is current.
      boolean ahead =
          own.getHistoryId() == other.getHistoryId()
              ? own.getSubscriptionVersion() > other.getSubscriptionVersion()
              : other.getHistoryId() == 0
                  || HistoryRule.isLaterGeneration(own, other)
                  || handoff.continuesPosition(other)
                  || (hasFeed && !HistoryRule.isLaterGeneration(other, own));
      if (ahead && own.getHistoryId() != 0) {
        offerSnapshot();
      }
      return;
    }
    sentCsn = Math.max(sentCsn, other.getCsn());
    if (sentCsn < commitLog.getStartCsn()) {
      offerSnapshot();
      return;
    }
    boolean isOnlySource = (hasFeed || !peer.isSameSite()) && !peer.hasUplink();
    long targetCsn = isOnlySource ? own.getCsn() : overdueCsn;
    // An unapplied frame may finalize the upgrade, and an old peer cannot read what follows that.
    long sendableCsn =
        link.hasProtocol(LinkProtocol.CURRENT)
            ? targetCsn
            : Math.min(targetCsn, replica.getAppliedCsn());
    while (sentCsn < sendableCsn
        && commitLog.countBytesAfter(other.getCsn()) - commitLog.countBytesAfter(sentCsn)
            < settings.sitePeerWindowBytes()
        && commitLog.countBytesAfter(peer.getDurableCsn()) - commitLog.countBytesAfter(sentCsn)
            < MAX_UNSYNCED_FRAME_BYTES) {
      Frame frame = commitLog.readFrameAfter(sentCsn);
      if (frame == null) {
        return;
      }
      link.send(Envelope.newBuilder().setFrame(frame));
      sentCsn = frame.getToCsn();
    }
    windowFull = sentCsn < targetCsn;
  }

  private void offerSnapshot() {
    if (!snapshotOffered && checkIsValidSource()) {
      snapshotOffered = true;
      link.send(Envelope.newBuilder().setSnapshotRequired(handoff.createOffer(peer.getPosition())));
    }
  }

  /** Returns whether the peer may copy this node's state, and starts the vote that decides that. */
  private boolean checkIsValidSource() {
    KeyRange range = peer.findDivergedRange();
    if (range == null) {
      return true;
    }
    if (sourceVerification == null || !sourceVerification.getNow(true)) {
      sourceVerification = handoff.getRepairSources().verifyRange(range);
    }
    return sourceVerification.getNow(false);
  }

  private void sendEntries() {
    TentativeLog tail = replica.getTail();
    VersionVector committed = replica.getCommittedVector();
    long originId = replica.getOriginId();
    VersionVector relayedVector = peer.isSameSite() ? overdueVector : tail.getReceivedVector();
    while (sentBlockBytes - consumedBlockBytes < settings.sitePeerWindowBytes()) {
      sentVector = tail.mergeHeldOrigins(sentVector, peer.getReceivedVector(), committed);
      if (sentVector.covers(originId, tail.getReceivedVector().getTimestamp(originId))
          && sentVector.dominates(relayedVector.subtract(committed))) {
        return;
      }
      // The entries may follow committed ones that this node no longer holds, so the base names
      // those too. The peer takes blocks in order, so naming each once per link is enough.
      BlockBuilder builder =
          new BlockBuilder(sentVector.merge(committed.subtract(announcedCommitted)));
      announcedCommitted = committed;
      tail.fillBlock(builder, sentVector, Math.min(MAX_BLOCK_BYTES, settings.siteBlockBytes()));
      if (builder.getWriteCount() == 0) {
        return;
      }
      sentVector = sentVector.merge(builder.getEnd());
      Block block =
          peer.isSameSite()
              ? builder.build(/* allowCompression= */ false)
              : builder.buildCompressed(replica.getPrefix().getCatalog());
      sentBlockBytes += block.getRawBytes();
      VersionVector view = peer.isSameSite() ? takeViewVector() : null;
      link.send(
          Envelope.newBuilder()
              .setBlock(
                  view == null ? block : block.toBuilder().setView(Vectors.toWire(view)).build()));
    }
    windowFull = true;
  }

  /**
   * Returns what a block says of this node's view, or null. The peer may be merging although this
   * node is not, so every block names the elements that have changed.
   */
  private @Nullable VersionVector takeViewVector() {
    if (!link.hasProtocol(LinkProtocol.RELEASE_0_8)) {
      return replica.isMerging() ? replica.findViewVector() : null;
    }
    VersionVector view = replica.findViewVector();
    if (view == null) {
      return null;
    }
    VersionVector changed = view.subtract(announcedView);
    announcedView = view;
    return changed;
  }
}
