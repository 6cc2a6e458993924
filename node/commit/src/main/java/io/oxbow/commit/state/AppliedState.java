package io.oxbow.commit.state;

import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.engine.catalog.Catalog;
import java.util.List;

/**
 * The state after one log entry: the store, overlaid by the cache entries of {@code flushUnits}
 * below {@code endAddress}. It has no {@link io.oxbow.commit.cache.CacheWindow}, so that an
 * outdated instance keeps no evicted segment on the heap.
 *
 * @param index the last applied entry of the replicated log
 * @param unflushedAddress the store has every change below this address
 * @param flushUnits those that are not known to be flushed, oldest first
 */
public record AppliedState(
    long index,
    long csn,
    Catalog catalog,
    RecordCache cache,
    long unflushedAddress,
    long endAddress,
    List<FlushUnit> flushUnits) {

  /**
   * Returns the id of the history that an override of the restart rule has started, or 0. Within
   * one group, two members' CSNs and log indexes name the same commits only if this id is equal.
   */
  public long getBranchId() {
    return catalog.getRestores().getHistoryId(0);
  }
}
