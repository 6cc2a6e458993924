package io.oxbow.commit;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent copy of each replica set's {@link Seal}, so that the status never reads the disk.
 * Thread-safe.
 */
final class SealMonitor {
  private static final long REFRESH_INTERVAL_MILLIS = 1000;

  private final EventLoop mainLoop;
  private final Executor readers;
  private final CommitState state;
  private volatile Map<String, Seal> sealsBySet = Map.of();

  SealMonitor(EventLoop mainLoop, Executor readers, CommitState state) {
    this.mainLoop = mainLoop;
    this.readers = readers;
    this.state = state;
  }

  void scheduleRefresh() {
    mainLoop.schedule(REFRESH_INTERVAL_MILLIS, () -> readers.execute(this::refreshSeals));
  }

  /** Returns a number of rounds that {@code replicaSet} has ended, perhaps not the latest. */
  long getEndedRoundCount(String replicaSet) {
    return sealsBySet.getOrDefault(replicaSet, Seal.INITIAL).round();
  }

  /** Describes the seal that {@code replicaSet} has yet to reach, or returns null. */
  @Nullable Map<String, Object> describePendingSeal(Catalog catalog, String replicaSet) {
    Seal seal = sealsBySet.getOrDefault(replicaSet, Seal.INITIAL);
    long requestedCsn = catalog.getRequestedSealCsn(replicaSet);
    if (!seal.isPending(catalog, replicaSet)) {
      return null;
    }
    Map<String, Object> description = new LinkedHashMap<>();
    description.put("requested_csn", requestedCsn);
    description.put("sealed_csn", seal.sealedCsn());
    description.put("has_scheduled_calls", seal.round() < seal.requestedRound());
    description.put("blocking_nodes", seal.listBlockingNodes(catalog, replicaSet));
    description.put(
        "sites_without_nodes",
        catalog.getReplicaSetMembers(replicaSet).stream()
            .filter(site -> site.nodes().isEmpty())
            .map(SiteRecord::name)
            .toList());
    return description;
  }

  private void refreshSeals() {
    Catalog catalog = state.getApplied().catalog();
    Map<String, Seal> seals = new HashMap<>();
    for (SiteRecord site : catalog.getSites()) {
      seals.computeIfAbsent(site.replicaSet(), set -> state.readView(view -> readSeal(view, set)));
    }
    sealsBySet = seals;
    mainLoop.execute(this::scheduleRefresh);
  }

  private static Seal readSeal(StateView view, String replicaSet) {
    return Seal.readFrom(
        key -> {
          Effect record = view.get(key);
          return record == null ? null : record.value();
        },
        replicaSet);
  }
}
