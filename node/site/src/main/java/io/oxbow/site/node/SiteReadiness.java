package io.oxbow.site.node;

import io.oxbow.runtime.Clock;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.recovery.CatchUp;
import io.oxbow.site.recovery.PauseDetector;
import io.oxbow.site.replica.DiskWatchdog;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a site node serves clients. Owned by the main loop. */
final class SiteReadiness {
  private final Clock clock;
  private final Membership membership;
  private final CatchUp catchUp;
  private final DiskWatchdog watchdog;
  private final SnapshotHandoff handoff;
  private final PauseDetector pauses;

  SiteReadiness(
      Clock clock,
      Membership membership,
      CatchUp catchUp,
      DiskWatchdog watchdog,
      SnapshotHandoff handoff) {
    this.clock = clock;
    this.membership = membership;
    this.catchUp = catchUp;
    this.watchdog = watchdog;
    this.handoff = handoff;
    pauses = new PauseDetector(clock.getMonotonicMillis());
  }

  boolean isReady() {
    return findNotReadyReason() == null;
  }

  /** A removed node is never ready and has no peer to catch up from, but still uploads. */
  boolean canImportSalvage() {
    return isReady() || (membership.isRemoved() && !membership.isRetired());
  }

  /** Returns why the node serves no clients, or null if it is ready. */
  @Nullable String findNotReadyReason() {
    String exclusion = membership.findExclusion();
    if (exclusion != null) {
      return exclusion;
    }
    if (!catchUp.isComplete() || catchUp.checkAwaitsPeerCommits()) {
      return catchUp.describeWait();
    }
    if (pauses.isStalled()) {
      return "the process pauses repeatedly for over " + PauseDetector.PAUSE_MILLIS + " ms";
    }
    if (lacksSpaceToFollow(PeerState::isServing)) {
      return "the disk has no room for the snapshot that the node needs";
    }
    // With only its store stalled the node can still acknowledge writes, which it does unless a
    // peer can do better.
    boolean isStalled = watchdog.isLogStalled() || (watchdog.isStalled() && hasServingPeer());
    return isStalled
        ? "the disk has completed no operation for " + DiskWatchdog.STALL_TIMEOUT_MILLIS + " ms"
        : null;
  }

  /** Returns whether a peer must not wait for this disk. Nodes at one position need no snapshot. */
  boolean lacksSpaceToFollowPeer() {
    return lacksSpaceToFollow(peer -> peer.isSameSite() && peer.isAlive());
  }

  private boolean lacksSpaceToFollow(Predicate<PeerState> filter) {
    return handoff.lacksSpace()
        && membership.getPeers().stream()
            .anyMatch(peer -> filter.test(peer) && handoff.lacksSpaceToReach(peer.getPosition()));
  }

  private boolean hasServingPeer() {
    return membership.getPeers().stream().anyMatch(PeerState::isServing);
  }

  void updateState() {
    if (membership.findExclusion() == null) {
      catchUp.updateState();
    } else {
      catchUp.restartDiscovery();
    }
  }

  void handleTick(long elapsedMillis) {
    catchUp.handleTick(elapsedMillis);
    watchdog.handleTick(elapsedMillis);
    pauses.handleTick(clock.getMonotonicMillis(), elapsedMillis);
  }
}
