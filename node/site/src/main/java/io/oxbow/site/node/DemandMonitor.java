package io.oxbow.site.node;

import io.oxbow.site.pacing.Demand;
import io.oxbow.site.peer.PeerLinks;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.request.RequestWaiters;

/** Observes what depends on the node's view. Owned by the main loop. */
final class DemandMonitor {
  /** How long a request counts as recent. */
  private static final long RECENT_MILLIS = 10_000;

  private final SiteReadiness readiness;
  private final RequestWaiters waiters;
  private final PeerLinks peerLinks;
  private final SnapshotHandoff handoff;
  private long remainingClientMillis;
  private long remainingRecordMillis;

  DemandMonitor(
      SiteReadiness readiness,
      RequestWaiters waiters,
      PeerLinks peerLinks,
      SnapshotHandoff handoff) {
    this.readiness = readiness;
    this.waiters = waiters;
    this.peerLinks = peerLinks;
    this.handoff = handoff;
  }

  Demand getDemand() {
    if (!readiness.isReady()) {
      return Demand.NOT_READY;
    }
    if (waiters.isViewAwaited() || peerLinks.hasHeldBlocks() || handoff.isReceiving()) {
      return Demand.BLOCKED;
    }
    if (remainingRecordMillis > 0) {
      return Demand.RECORDS;
    }
    return hasClients() ? Demand.VERDICTS : Demand.NONE;
  }

  boolean hasClients() {
    return remainingClientMillis > 0;
  }

  void markRequest() {
    remainingClientMillis = RECENT_MILLIS;
  }

  /** Notes a request that reads records or submits writes. */
  void markRecordRequest() {
    remainingRecordMillis = RECENT_MILLIS;
  }

  void handleTick(long elapsedMillis) {
    remainingClientMillis =
        waiters.size() > 0 ? RECENT_MILLIS : Math.max(0, remainingClientMillis - elapsedMillis);
    remainingRecordMillis = Math.max(0, remainingRecordMillis - elapsedMillis);
  }
}
