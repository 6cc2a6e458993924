package io.oxbow.server.transport;

/**
 * Tracks whether other nodes refuse this one as revoked. A node that was absent at its revocation
 * has no other source, since no link brings it the catalog. Thread-safe.
 */
final class RevocationReports {
  private int commitLinkCount;
  private volatile boolean isRevoked;

  boolean isRevoked() {
    return isRevoked;
  }

  /** A link to a commit node outweighs a refusal, whose sender may lack a reinstatement. */
  synchronized void recordRefusal() {
    isRevoked = commitLinkCount == 0;
  }

  synchronized void recordOpen(boolean isCommitNode) {
    commitLinkCount += isCommitNode ? 1 : 0;
    isRevoked = false;
  }

  synchronized void recordClose(boolean isCommitNode) {
    commitLinkCount -= isCommitNode ? 1 : 0;
  }
}
