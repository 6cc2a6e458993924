package io.oxbow.server.transport;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether other nodes refuse this one as revoked. A node that was absent at its revocation
 * has no other source, since no link brings it the catalog. Thread-safe.
 */
final class RevocationReports {
  /** A running peer repeats its refusal well within this time. */
  private static final long PEER_REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private int commitLinkCount;
  private boolean isRefusedByCommitNode;
  private @Nullable Long peerRefusalNanos;

  synchronized boolean isRevoked(long nowNanos) {
    return isRefusedByCommitNode
        || (peerRefusalNanos != null && nowNanos - peerRefusalNanos < PEER_REFUSAL_NANOS);
  }

  /** A link to a commit node outweighs a refusal, whose sender may lack a reinstatement. */
  synchronized void recordRefusal(boolean isCommitNode, long nowNanos) {
    if (commitLinkCount == 0) {
      isRefusedByCommitNode |= isCommitNode;
      peerRefusalNanos = nowNanos;
    }
  }

  /** Records an outgoing link. An incoming one opens before the other end has checked this node. */
  synchronized void recordOpen(boolean isCommitNode) {
    commitLinkCount += isCommitNode ? 1 : 0;
    recordAcceptance();
  }

  /** Records that another node has checked this one, as an incoming link's first message shows. */
  synchronized void recordAcceptance() {
    isRefusedByCommitNode = false;
    peerRefusalNanos = null;
  }

  synchronized void recordClose(boolean isCommitNode) {
    commitLinkCount -= isCommitNode ? 1 : 0;
  }
}
