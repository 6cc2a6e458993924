package io.oxbow.server.transport;

/**
 * Tracks whether other nodes refuse this one as revoked. A node that was absent at its revocation
 * has no other source, since no link brings it the catalog. Thread-safe.
 */
final class RevocationReports {
  private int openLinkCount;
  private volatile boolean isRevoked;

  /** An open link outweighs a refusal, which may come from a node that lacks a reinstatement. */
  boolean isRevoked() {
    return isRevoked;
  }

  synchronized void recordRefusal() {
    updateState(true, 0);
  }

  synchronized void recordOpen() {
    updateState(false, 1);
  }

  synchronized void recordClose() {
    updateState(false, -1);
  }

  private void updateState(boolean isRefused, int linkCountChange) {
    openLinkCount += linkCountChange;
    isRevoked = isRefused && openLinkCount == 0;
  }
}
