package io.oxbow.site.pacing;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.peer.PeerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which peers get new entries and frames at once. Owned by the main loop.
 *
 * <p>A reply needs one disk besides this node's, so one peer gets everything at once. Any other
 * that has no clients gets batches, which spares both ends most of their messages and syncs. If a
 * reply waits for longer than the hedge delay, all peers get everything; while that is common, they
 * get each write at once.
 *
 * <p>The hedge delay counts from when this node's own sync is usually over. While every disk is
 * slow, as when they share a device, more syncs would only make them slower.
 */
public final class PeerPacer {
  private static final long BATCH_INTERVAL_MILLIS = 100;

  /** Most syncs end within this multiple of their mean latency. */
  private static final double SYNC_LATENCY_FACTOR = 2;

  /** Above this share of late replies, the machines are busy, and the faster peer must count. */
  private static final double MAX_LATE_RATIO = 0.1;

  /** The weight of one wait in the moving share of late replies. */
  private static final double LATE_RATIO_WEIGHT = 1.0 / 32;

  /** What a peer is sent in one round. */
  public enum Mode {
    NOTHING,
    /** What this node accepted or got from the commit group, and what is overdue from others. */
    REGULAR,
    /** All that the peer lacks, since the node that should have sent it may have failed. */
    EVERYTHING
  }

  private final EventLoop mainLoop;
  private final Clock clock;
  private final List<PeerState> peers;
  private final Durability durability;
  private final TentativeLog tail;
  private final long hedgeDelayMillis;
  private final Runnable onHedgeDue;

  private EventLoop.@Nullable Timer hedgeTimer;

  /** How many replies had been released when the hedge timer started for the oldest other one. */
  private long releasedCountAtTimer;

  private boolean hedgeDue;
  private boolean relayRequested;
  private double lateRatio;
  private long nextBatchMillis;
  private Mode batchedMode = Mode.NOTHING;

  public PeerPacer(
      Environment environment,
      List<PeerState> peers,
      Durability durability,
      TentativeLog tail,
      long hedgeDelayMillis,
      Runnable onHedgeDue) {
    this.mainLoop = environment.getMainLoop();
    this.clock = environment.getClock();
    this.peers = peers;
    this.durability = durability;
    this.tail = tail;
    this.hedgeDelayMillis = hedgeDelayMillis;
    this.onHedgeDue = onHedgeDue;
    nextBatchMillis = clock.getMonotonicMillis();
  }

  /**
   * Sends everything in the next round. A node's first client may come from a failed node, with a
   * token for commits that no other live node has been sent.
   */
  public void requestRelay() {
    relayRequested = true;
  }

  /** Call it in each round, after replies have been released and before {@link #getMode}. */
  public void beginRound() {
    boolean replyWaiting = durability.getWaiterCount() > 0;
    long nowMillis = clock.getMonotonicMillis();
    if (relayRequested || (hedgeDue && replyWaiting)) {
      batchedMode = Mode.EVERYTHING;
    } else if (nowMillis >= nextBatchMillis
        || hedgeDelayMillis == 0
        || (replyWaiting && lateRatio > MAX_LATE_RATIO)) {
      batchedMode = Mode.REGULAR;
    } else {
      batchedMode = Mode.NOTHING;
    }
    hedgeDue = false;
    relayRequested = false;
    if (batchedMode != Mode.NOTHING) {
      nextBatchMillis = nowMillis + BATCH_INTERVAL_MILLIS;
    }
    if (hedgeTimer != null && durability.getReleasedCount() != releasedCountAtTimer) {
      hedgeTimer.cancel();
      hedgeTimer = null;
      lateRatio -= LATE_RATIO_WEIGHT * lateRatio;
    }
    if (replyWaiting && hedgeTimer == null && hedgeDelayMillis > 0) {
      releasedCountAtTimer = durability.getReleasedCount();
      long syncMillis = (long) (SYNC_LATENCY_FACTOR * tail.getSyncMillis());
      hedgeTimer = mainLoop.schedule(syncMillis + hedgeDelayMillis, this::handleHedgeTimeout);
    }
  }

  public Mode getMode(PeerState peer) {
    boolean batched =
        peer.isAcknowledging() && !peer.isUrgent() && !peer.equals(findImmediatePeer());
    if (batched || (batchedMode == Mode.EVERYTHING && peer.isSameSite())) {
      return batchedMode;
    }
    return Mode.REGULAR;
  }

  /** Returns the peer that gets everything at once. Verdicts wait for the one with the uplink. */
  private @Nullable PeerState findImmediatePeer() {
    PeerState first = null;
    for (PeerState peer : peers) {
      if (peer.isAcknowledging() && peer.hasUplink()) {
        return peer;
      }
      first = first == null && peer.isAcknowledging() ? peer : first;
    }
    return first;
  }

  private void handleHedgeTimeout() {
    hedgeTimer = null;
    hedgeDue = true;
    lateRatio += LATE_RATIO_WEIGHT * (1 - lateRatio);
    onHedgeDue.run();
  }
}
