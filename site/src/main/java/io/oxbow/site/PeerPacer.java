package io.oxbow.site;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which peers get new entries and frames at once. Owned by the main loop.
 *
 * <p>A reply needs one disk besides this node's, so one peer gets everything at once. Any other
 * that has no clients gets batches, which spares both ends most of their messages and syncs. If a
 * reply waits for longer than the hedge delay, all peers get everything.
 */
final class PeerPacer {
  private static final long BATCH_INTERVAL_MILLIS = 50;

  /**
   * A hedge that was needed lengthens the delay by {@code HEDGE_STEP}, and one that was not
   * shortens it by a tenth of that. So an overloaded site hedges for one reply in ten, not for all.
   */
  private static final double HEDGE_STEP = 0.25;

  private static final double MAX_HEDGE_FACTOR = 3;

  /** What a peer is sent in one round. */
  enum Mode {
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
  private final long hedgeDelayMillis;
  private final Runnable onHedgeDue;

  private EventLoop.@Nullable Timer hedgeTimer;
  private boolean hedgeDue;
  private boolean relayRequested;
  private double hedgeFactor = 1;
  private long nextBatchMillis;
  private Mode batchedMode = Mode.NOTHING;

  PeerPacer(
      Environment environment,
      List<PeerState> peers,
      Durability durability,
      long hedgeDelayMillis,
      Runnable onHedgeDue) {
    this.mainLoop = environment.getMainLoop();
    this.clock = environment.getClock();
    this.peers = peers;
    this.durability = durability;
    this.hedgeDelayMillis = hedgeDelayMillis;
    this.onHedgeDue = onHedgeDue;
    nextBatchMillis = clock.getMonotonicMillis();
  }

  /**
   * Sends everything in the next round. A node's first client may come from a failed node, with a
   * token for commits that no other live node has been sent.
   */
  void requestRelay() {
    relayRequested = true;
  }

  /** Call it in each round, after replies have been released and before {@link #getMode}. */
  void beginRound() {
    boolean replyWaiting = durability.getWaiterCount() > 0;
    long nowMillis = clock.getMonotonicMillis();
    if (relayRequested || (hedgeDue && replyWaiting)) {
      batchedMode = Mode.EVERYTHING;
    } else if (nowMillis >= nextBatchMillis || hedgeDelayMillis == 0) {
      batchedMode = Mode.REGULAR;
    } else {
      batchedMode = Mode.NOTHING;
    }
    hedgeDue = false;
    relayRequested = false;
    if (batchedMode != Mode.NOTHING) {
      nextBatchMillis = nowMillis + BATCH_INTERVAL_MILLIS;
    }
    if (replyWaiting && hedgeTimer == null && hedgeDelayMillis > 0) {
      hedgeTimer =
          mainLoop.schedule(Math.round(hedgeFactor * hedgeDelayMillis), this::handleHedgeTimeout);
    } else if (!replyWaiting && hedgeTimer != null) {
      hedgeTimer.cancel();
      hedgeTimer = null;
      hedgeFactor = Math.max(1, hedgeFactor - HEDGE_STEP / 10);
    }
  }

  Mode getMode(PeerState peer) {
    boolean batched = peer.isAcknowledging() && !peer.isUrgent() && !isFirstAcknowledging(peer);
    if (batched || (batchedMode == Mode.EVERYTHING && peer.isSameSite())) {
      return batchedMode;
    }
    return Mode.REGULAR;
  }

  private boolean isFirstAcknowledging(PeerState peer) {
    for (PeerState candidate : peers) {
      if (candidate.isAcknowledging()) {
        return candidate.equals(peer);
      }
    }
    return false;
  }

  private void handleHedgeTimeout() {
    hedgeTimer = null;
    hedgeDue = true;
    hedgeFactor = Math.min(MAX_HEDGE_FACTOR, hedgeFactor + HEDGE_STEP);
    onHedgeDue.run();
  }
}
