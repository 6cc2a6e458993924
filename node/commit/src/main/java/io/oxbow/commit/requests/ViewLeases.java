package io.oxbow.commit.requests;

import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The views that reads across partitions have pinned for their later pages. They are views of the
 * store alone, so they keep old versions on the disk but nothing in the cache. Owned by the main
 * loop.
 */
final class ViewLeases {
  /**
   * A finished read keeps its view this much shorter, only so that its last page can be retried.
   */
  private static final int FINISHED_IDLE_DIVISOR = 12;

  private static final long SWEEP_MILLIS = 500;

  private final Clock clock;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final RequestSettings settings;
  private final CommitState state;
  private final FairPool pool;

  /** The least recently used comes first. */
  private final SequencedMap<Long, Lease> leasesById = new LinkedHashMap<>();

  private volatile int leaseCount;
  private boolean isSweepScheduled;

  ViewLeases(Environment environment, RequestSettings settings, CommitState state, FairPool pool) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.random = environment.getRandom();
    this.settings = settings;
    this.state = state;
    this.pool = pool;
    environment
        .getMetrics()
        .registerGauge(
            "commit_pinned_views",
            "Views that reads across partitions have pinned",
            () -> leaseCount);
  }

  /** Returns a new lease with one user, or null if all are in use. */
  @Nullable Lease createLease(String owner) {
    if (leasesById.size() >= settings.maxPinnedViews()) {
      Lease evicted = selectEvictedLease(owner);
      if (evicted == null) {
        return null;
      }
      evicted.revoke();
    }
    Lease lease = new Lease(random.nextLong(), owner);
    leasesById.put(lease.id, lease);
    leaseCount = leasesById.size();
    scheduleSweep();
    return lease;
  }

  /** Returns the lease {@code id} with one more user, or null if it has ended or is not here. */
  @Nullable Lease retainLease(long id) {
    Lease lease = leasesById.get(id);
    if (lease != null) {
      leasesById.putLast(id, lease);
      lease.userCount++;
    }
    return lease;
  }

  /**
   * Selects a finished read, or else one of the owner that has the most. That one must be idle,
   * unless its owner would still have as many as {@code requester}.
   */
  private @Nullable Lease selectEvictedLease(String requester) {
    Map<String, Integer> countsByOwner = new HashMap<>();
    for (Lease lease : leasesById.values()) {
      if (lease.isFinished && lease.userCount == 0) {
        return lease;
      }
      countsByOwner.merge(lease.owner, 1, Integer::sum);
    }
    int maxCount = Collections.max(countsByOwner.values());
    boolean isUnfair = maxCount > countsByOwner.getOrDefault(requester, 0) + 1;
    return leasesById.values().stream()
        .filter(lease -> countsByOwner.getOrDefault(lease.owner, 0) == maxCount)
        .filter(
            lease ->
                isUnfair || lease.isIdle(settings.pinnedViewIdleMillis() / FINISHED_IDLE_DIVISOR))
        .findFirst()
        .orElse(null);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !leasesById.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_MILLIS, this::sweepLeases);
    }
  }

  private void sweepLeases() {
    isSweepScheduled = false;
    leasesById.values().stream().filter(Lease::isExpired).toList().forEach(Lease::revoke);
    scheduleSweep();
  }

  private record PinnedView(CommittedStore store, StateView view) {}

  /** One read's view. It is closed once the lease is revoked and has no user. */
  final class Lease {
    final long id;
    private final String owner;
    private final long startMillis = clock.getMonotonicMillis();
    private long lastUseMillis = startMillis;
    private int userCount = 1;
    private boolean isFinished;
    private boolean isRevoked;
    private volatile @Nullable PinnedView pinned;

    private Lease(long id, String owner) {
      this.id = id;
      this.owner = owner;
    }

    /**
     * Returns the view, which the first call opens, or null if a checkpoint has replaced its store.
     * A user calls it on a pool thread, within {@link CommitState#useStore}.
     */
    @Nullable StateView getOrOpenView(CommittedStore store) {
      PinnedView current = pinned;
      if (current == null) {
        current = new PinnedView(store, store.openView());
        pinned = current;
      }
      return current.store().equals(store) ? current.view() : null;
    }

    /** Ends one use. {@code isLastPage} says that no page follows. */
    void release(boolean isLastPage) {
      userCount--;
      isFinished = isLastPage;
      lastUseMillis = clock.getMonotonicMillis();
      closeIfUnused();
    }

    private boolean isIdle(long idleMillis) {
      return userCount == 0 && clock.getMonotonicMillis() - lastUseMillis >= idleMillis;
    }

    private boolean isExpired() {
      return isIdle(settings.pinnedViewIdleMillis() / (isFinished ? FINISHED_IDLE_DIVISOR : 1))
          || clock.getMonotonicMillis() - startMillis >= settings.pinnedViewMaxAgeMillis();
    }

    private void revoke() {
      isRevoked = true;
      leasesById.remove(id);
      leaseCount = leasesById.size();
      closeIfUnused();
    }

    private void closeIfUnused() {
      PinnedView current = pinned;
      if (isRevoked && userCount == 0 && current != null) {
        pool.submitTask(
            owner,
            () ->
                state.useStore(
                    store -> {
                      // A store that was replaced has closed its snapshots.
                      if (current.store().equals(store)) {
                        current.view().close();
                      }
                      return () -> {};
                    }));
      }
    }
  }
}
