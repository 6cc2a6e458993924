package io.oxbow.site.peer;

import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.runtime.Clock;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.replica.Replica;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides what may be exposed to clients: whatever two of the site's disks hold, or this node's
 * disk while it is alone. Otherwise a crash of this node would leave its clients with tokens that
 * no other node covers. Owned by the main loop.
 */
public final class Durability {
  /** How many disks hold something. */
  public enum Level {
    /** Too few to expose it. */
    PENDING,
    SINGLE_DISK,
    REPLICATED
  }

  /** Receives the level that was reached, which is {@code PENDING} only after the timeout. */
  public interface Listener {
    void onLevel(Level level);
  }

  private record Waiter(VersionVector vector, long csn, long deadlineMillis, Listener listener) {}

  private final Replica replica;
  private final List<PeerState> sitePeers;
  private final Clock clock;
  private final long timeoutMillis;
  private final long backlogTimeoutMillis;
  private final Map<PeerState, PeerBacklog> backlogs = new HashMap<>();

  /** In order of what they wait for, because the published view only grows. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private long releasedCount;

  public Durability(
      Replica replica, List<PeerState> sitePeers, Clock clock, SiteSettings settings) {
    this.replica = replica;
    this.sitePeers = sitePeers;
    this.clock = clock;
    timeoutMillis = settings.siteAcknowledgeTimeoutMillis();
    backlogTimeoutMillis = settings.siteFailureTimeoutMillis();
  }

  /** Returns whether no peer can confirm a new write: each is away, or still gets its backlog. */
  public boolean isAlone() {
    for (PeerState peer : sitePeers) {
      PeerBacklog backlog = backlogs.get(peer);
      if (peer.isAcknowledging() && (backlog == null || !backlog.isOverdue())) {
        return false;
      }
    }
    return true;
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  /** Returns how many waits have ended since the start. */
  public long getReleasedCount() {
    return releasedCount;
  }

  /** Returns whether the commits through {@code csn}, which are durable here, may be exposed. */
  public boolean isCsnStable(long csn) {
    long historyId = replica.getCommitLog().getPosition().getHistoryId();
    for (PeerState peer : sitePeers) {
      if (peer.getDurableCsn() >= csn
          && Histories.haveCommonAncestor(peer.getPosition().getHistoryId(), historyId)) {
        return true;
      }
    }
    return isAlone();
  }

  public Level getEntryLevel(long originId, long timestamp) {
    if (replica.getCommittedVector().covers(originId, timestamp)) {
      return Level.REPLICATED;
    }
    boolean durableHere = replica.getTail().getDurableVector().covers(originId, timestamp);
    int diskCount = durableHere ? 1 : 0;
    for (PeerState peer : sitePeers) {
      diskCount += peer.getDurableVector().covers(originId, timestamp) ? 1 : 0;
    }
    if (diskCount >= 2) {
      return Level.REPLICATED;
    }
    return durableHere && isAlone() ? Level.SINGLE_DISK : Level.PENDING;
  }

  /** Returns whether the published commits with the entries of {@code vector} may be exposed. */
  public boolean isExposable(VersionVector vector) {
    return getLevel(vector, replica.getCsn()) != Level.PENDING;
  }

  /**
   * Calls {@code listener} once the view that is published now may be exposed. That includes the
   * entries that a running rebase inserts, because a retry of one of them is acknowledged.
   */
  public void awaitPublishedView(boolean includeTentative, Listener listener) {
    VersionVector vector = includeTentative ? replica.getTargetVector() : VersionVector.EMPTY;
    Level level = getLevel(vector, replica.getCsn());
    if (level == Level.PENDING) {
      long deadlineMillis = clock.getMonotonicMillis() + timeoutMillis;
      waiters.add(new Waiter(vector, replica.getCsn(), deadlineMillis, listener));
    } else {
      listener.onLevel(level);
    }
  }

  /** Releases the replies whose wait is over. */
  public void releaseWaiters() {
    updateBacklogs();
    while (!waiters.isEmpty()) {
      Waiter waiter = waiters.getFirst();
      Level level = getLevel(waiter.vector(), waiter.csn());
      if (level == Level.PENDING && clock.getMonotonicMillis() < waiter.deadlineMillis()) {
        return;
      }
      waiters.removeFirst();
      releasedCount++;
      waiter.listener().onLevel(level);
    }
  }

  private void updateBacklogs() {
    long nowMillis = clock.getMonotonicMillis();
    for (PeerState peer : sitePeers) {
      backlogs
          .computeIfAbsent(
              peer, _ -> new PeerBacklog(replica, peer, backlogTimeoutMillis, nowMillis))
          .updateState(nowMillis);
    }
    if (backlogs.size() > sitePeers.size()) {
      backlogs.keySet().retainAll(sitePeers);
    }
  }

  private Level getLevel(VersionVector vector, long csn) {
    Level lowest = isCsnStable(csn) ? Level.REPLICATED : Level.PENDING;
    for (int index = 0; index < vector.size() && lowest != Level.PENDING; index++) {
      Level level = getEntryLevel(vector.getOriginIdAt(index), vector.getTimestampAt(index));
      lowest = level == Level.REPLICATED ? lowest : level;
    }
    return lowest;
  }
}
