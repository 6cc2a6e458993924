package io.oxbow.site.peer;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.site.replica.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The entries that this node logged while one peer was away. A link sends entries in order, so the
 * peer can confirm no new write before those. Owned by the main loop.
 */
final class PeerBacklog {
  private final Replica replica;
  private final PeerState peer;
  private final long timeoutMillis;

  /** Null once the peer has confirmed a backlog within the timeout. */
  private @Nullable VersionVector backlog;

  private long startMillis;
  private boolean isOverdue;

  PeerBacklog(Replica replica, PeerState peer, long timeoutMillis, long nowMillis) {
    this.replica = replica;
    this.peer = peer;
    this.timeoutMillis = timeoutMillis;
    restartBacklog(nowMillis);
  }

  /** Returns whether the peer has been back for the timeout, and still lacks the backlog. */
  boolean isOverdue() {
    return isOverdue;
  }

  void updateState(long nowMillis) {
    if (!peer.isAcknowledging()) {
      restartBacklog(nowMillis);
    } else if (backlog != null) {
      VersionVector uncommitted = backlog.subtract(replica.getAppliedPrefix().getVector());
      if (!peer.getDurableVector().dominates(replica.subtractCommitted(uncommitted))) {
        // A peer does not report the entries whose commits it has.
        isOverdue |=
            nowMillis - startMillis >= timeoutMillis
                && peer.getDurableCsn() <= replica.getAppliedCsn();
      } else if (isOverdue) {
        // The writes that did not wait for the peer are its next backlog.
        restartBacklog(nowMillis);
      } else {
        backlog = null;
      }
    }
  }

  private void restartBacklog(long nowMillis) {
    backlog = replica.getTail().getDurableVector();
    startMillis = nowMillis;
    isOverdue = false;
  }
}
