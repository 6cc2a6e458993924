package io.oxbow.site;

import io.oxbow.engine.Histories;
import io.oxbow.engine.VersionVector;
import io.oxbow.runtime.Clock;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Decides what may be exposed to clients: whatever two of the site's disks hold, or this node's
 * disk while it is alone. Otherwise a crash of this node would leave its clients with tokens that
 * no other node covers. Owned by the main loop.
 */
final class Durability {
  /** How many disks hold something. */
  enum Level {
    /** Too few to expose it. */
    PENDING,
    SINGLE_DISK,
    REPLICATED
  }

  /** Receives the level that was reached, which is {@code PENDING} only after the timeout. */
  interface Listener {
    void onLevel(Level level);
  }

  private record Waiter(VersionVector vector, long csn, long deadlineMillis, Listener listener) {}

  private final Replica replica;
  private final List<PeerState> sitePeers;
  private final Clock clock;
  private final long timeoutMillis;

  /** In order of what they wait for, because the published view only grows. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private long releasedCount;

  Durability(Replica replica, List<PeerState> sitePeers, Clock clock, long timeoutMillis) {
    this.replica = replica;
    this.sitePeers = sitePeers;
    this.clock = clock;
    this.timeoutMillis = timeoutMillis;
  }

  boolean isAlone() {
    for (PeerState peer : sitePeers) {
      if (peer.isAcknowledging()) {
        return false;
      }
    }
    return true;
  }

  int getWaiterCount() {
    return waiters.size();
  }

  /** Returns how many waits have ended since the start. */
  long getReleasedCount() {
    return releasedCount;
  }

  /** Returns whether the commits through {@code csn}, which are durable here, may be exposed. */
  boolean isCsnStable(long csn) {
    long historyId = replica.getCommitLog().getPosition().getHistoryId();
    for (PeerState peer : sitePeers) {
      if (peer.getDurableCsn() >= csn
          && Histories.haveCommonAncestor(peer.getPosition().getHistoryId(), historyId)) {
        return true;
      }
    }
    return isAlone();
  }

  Level getEntryLevel(long originId, long timestamp) {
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

  /** Calls {@code listener} once the view that is published now may be exposed. */
  void awaitPublishedView(boolean includeTentative, Listener listener) {
    VersionVector vector = includeTentative ? replica.getPublishedVector() : VersionVector.EMPTY;
    Level level = getLevel(vector, replica.getCsn());
    if (level == Level.PENDING) {
      long deadlineMillis = clock.getMonotonicMillis() + timeoutMillis;
      waiters.add(new Waiter(vector, replica.getCsn(), deadlineMillis, listener));
    } else {
      listener.onLevel(level);
    }
  }

  /** Releases the replies whose wait is over. */
  void releaseWaiters() {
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

  private Level getLevel(VersionVector vector, long csn) {
    Level lowest = isCsnStable(csn) ? Level.REPLICATED : Level.PENDING;
    for (int index = 0; index < vector.size() && lowest != Level.PENDING; index++) {
      Level level = getEntryLevel(vector.getOriginIdAt(index), vector.getTimestampAt(index));
      lowest = level == Level.REPLICATED ? lowest : level;
    }
    return lowest;
  }
}
