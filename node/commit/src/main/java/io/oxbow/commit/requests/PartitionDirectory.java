package io.oxbow.commit.requests;

import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists the partitions that can have records. Those include partitions that no site has any more,
 * so the store is searched once, and later ones are taken from the flush units. Thread-safe.
 */
public final class PartitionDirectory {
  private record StoredPartitions(CommittedStore store, List<String> names) {}

  private final CommitState state;
  private final FeedLog feedLog;
  private volatile @Nullable StoredPartitions stored;

  public PartitionDirectory(CommitState state, FeedLog feedLog) {
    this.state = state;
    this.feedLog = feedLog;
  }

  /** Returns the test whether {@code caller} may read a partition now. */
  Predicate<String> createReadFilter(Caller caller) {
    Catalog catalog = state.getApplied().catalog();
    return partition -> !partition.startsWith("_") && catalog.canReadPartition(caller, partition);
  }

  /** Returns those of {@link #listAllPartitions} that {@code caller} may read. */
  NavigableSet<String> listPartitions(Caller caller) {
    return listAllPartitions().stream()
        .filter(createReadFilter(caller))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the partitions of the catalog and of every view that is already open, internal ones
   * included. Call it within {@link CommitState#useStore}.
   */
  public Set<String> listAllPartitions() {
    AppliedState applied = state.getApplied();
    Set<String> names = new HashSet<>(applied.catalog().getPartitions());
    // A flush unit reaches the feed log before it leaves the applied state, so this order misses
    // none.
    for (FlushUnit flushUnit : applied.flushUnits()) {
      names.addAll(flushUnit.getPartitionNames());
    }
    names.addAll(feedLog.getAppendedPartitions());
    names.addAll(getStoredNames());
    return names;
  }

  private List<String> getStoredNames() {
    CommittedStore store = state.getStore();
    StoredPartitions known = stored;
    if (known == null || !known.store().equals(store)) {
      try (StateView view = store.openView()) {
        known = new StoredPartitions(store, searchPartitions(view));
      }
      stored = known;
    }
    return known.names();
  }

  private static List<String> searchPartitions(StateView view) {
    List<String> names = new ArrayList<>();
    byte[] startKey = KeyRange.ALL_RECORDS.startKey();
    while (true) {
      KeyRange range = new KeyRange(startKey, KeyRange.ALL_RECORDS.endKey());
      try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
        Effect first = cursor.readNext();
        if (first == null) {
          return names;
        }
        names.add(first.key().getPartition());
        startKey = KeyRange.ofPartition(names.getLast()).endKey();
      }
    }
  }
}
