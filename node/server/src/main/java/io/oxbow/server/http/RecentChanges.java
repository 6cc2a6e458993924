package io.oxbow.server.http;

import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.server.exceptions.ExceptionCriteria;
import io.oxbow.server.exceptions.ExceptionSelection;
import io.oxbow.service.WriteSubmission;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest resolutions and reopenings that had a {@code request_id}. A repeated request finds its
 * exceptions already changed, so it resends the writes of the first one instead. Thread-safe.
 */
final class RecentChanges {
  /** Bounds the memory. One request selects up to 50,000 exceptions. */
  private static final int MAX_WEIGHT = 100_000;

  /** The fixed memory of a change, in exceptions. */
  private static final int WEIGHT_PER_CHANGE = 20;

  record Key(String principal, ExceptionCriteria.State state, UUID requestId) {}

  /**
   * The writes of one request, and what its reply needs.
   *
   * @param resolution null for a reopening
   */
  record Change(
      ExceptionSelection selection,
      List<WriteSubmission> writes,
      @Nullable ExceptionResolution resolution) {
    private int getWeight() {
      return WEIGHT_PER_CHANGE + selection.getSelectedCount();
    }
  }

  private final SequencedMap<Key, Change> changes = new LinkedHashMap<>();
  private int totalWeight;

  /** Returns the change that is stored under {@code key}, or else stores a new one. */
  synchronized Change computeIfAbsent(Key key, Supplier<Change> changeFactory) {
    Change change = changes.get(key);
    if (change == null) {
      change = changeFactory.get();
      changes.put(key, change);
      totalWeight += change.getWeight();
      while (totalWeight > MAX_WEIGHT) {
        totalWeight -= changes.pollFirstEntry().getValue().getWeight();
      }
    }
    return change;
  }
}
