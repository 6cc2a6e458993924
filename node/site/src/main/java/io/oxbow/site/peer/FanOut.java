package io.oxbow.site.peer;

import io.oxbow.runtime.Environment;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.pacing.IntervalTimer;
import io.oxbow.site.pacing.PacingPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the peers that get new entries and frames in a round. Owned by the main loop.
 *
 * <p>A reply needs one disk besides this node's, so one peer gets everything at once. Any other
 * that has no clients gets batches, which spares both ends most of their messages and syncs. If a
 * reply outlasts the hedge timeout, all peers get everything.
 */
public final class FanOut {
  /** The weight of one wait in the moving share of late replies. */
  private static final double LATE_RATIO_WEIGHT = 1.0 / 32;

  private static final long NO_TIMED_REPLY = -1;

  /** What a peer is sent in one round. */
  enum Mode {
    NOTHING,
    /** What this node accepted or got from the commit group, and what is overdue from others. */
    REGULAR,
    /** All that the peer lacks, since the node that should have sent it may have failed. */
    EVERYTHING
  }

  private final List<PeerState> peers;
  private final Durability durability;
  private final TentativeLog tail;
  private final PacingPolicy policy;
  private final IntervalTimer hedgeTimer;
  private final IntervalTimer batchTimer;

  /** The count of replies that were released before the one that {@code hedgeTimer} measures. */
  private long timedReplyIndex = NO_TIMED_REPLY;

  private boolean relayRequested;
  private double lateRatio;
  private Mode batchedMode = Mode.NOTHING;

  public FanOut(
      Environment environment,
      List<PeerState> peers,
      Durability durability,
      TentativeLog tail,
      PacingPolicy policy,
      Runnable onDue) {
    this.peers = peers;
    this.durability = durability;
    this.tail = tail;
    this.policy = policy;
    hedgeTimer = new IntervalTimer(environment, onDue);
    batchTimer = new IntervalTimer(environment, onDue);
  }

  /**
   * Sends everything in the next round. A node's first client may come from a failed node, with a
   * token for commits that no other live node has been sent.
   */
  public void requestRelay() {
    relayRequested = true;
  }

  /** Call it in each round, after replies have been released and before {@link #getMode}. */
  void beginRound() {
    boolean isReplyWaiting = durability.getWaiterCount() > 0;
    if (checkReplyLate(isReplyWaiting) || relayRequested) {
      batchedMode = Mode.EVERYTHING;
    } else {
      // A batch needs no callback, since each tick causes a round.
      long intervalMillis = policy.computePeerIntervalMillis(isReplyWaiting, lateRatio);
      batchedMode = batchTimer.getElapsedMillis() >= intervalMillis ? Mode.REGULAR : Mode.NOTHING;
    }
    relayRequested = false;
    if (batchedMode != Mode.NOTHING) {
      batchTimer.restart();
    }
  }

  Mode getMode(PeerState peer) {
    boolean batched =
        peer.isAcknowledging() && !peer.isUrgent() && !peer.equals(findImmediatePeer());
    if (batched || (batchedMode == Mode.EVERYTHING && peer.isSameSite())) {
      return batchedMode;
    }
    return Mode.REGULAR;
  }

  /** Times the oldest waiting reply, and returns whether it has outlasted the hedge timeout. */
  private boolean checkReplyLate(boolean isReplyWaiting) {
    long timeoutMillis = policy.computeHedgeTimeoutMillis(tail.getSyncMillis());
    boolean isLate = false;
    if (timedReplyIndex != NO_TIMED_REPLY) {
      isLate = timedReplyIndex == durability.getReleasedCount();
      if (isLate && !hedgeTimer.checkDue(timeoutMillis)) {
        return false;
      }
      lateRatio += LATE_RATIO_WEIGHT * ((isLate ? 1 : 0) - lateRatio);
    }
    hedgeTimer.restart();
    timedReplyIndex = isReplyWaiting ? durability.getReleasedCount() : NO_TIMED_REPLY;
    if (isReplyWaiting) {
      var _ = hedgeTimer.checkDue(timeoutMillis);
    }
    return isLate;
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
}
