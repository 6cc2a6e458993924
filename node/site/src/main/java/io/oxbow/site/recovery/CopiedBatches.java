package io.oxbow.site.recovery;

import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.replication.Entry;
import io.oxbow.site.log.RetainedWrites;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Lets a copied batch stand for the duplicates that a {@link RetainedCopier} omits. An entry that
 * was copied while tentative is in a batch whose CSN precedes its commit, which a recovery may not
 * read. So that batch takes the duplicate's CSN. Owned by the store's loop.
 */
final class CopiedBatches {
  private record TimestampRange(long first, long last) {
    TimestampRange mergeRange(TimestampRange other) {
      return new TimestampRange(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private final RetainedWrites retained;

  /** For each origin, its timestamps by the index of the batch. */
  private final Map<Long, Map<Long, TimestampRange>> rangesByOrigin = new HashMap<>();

  CopiedBatches(RetainedWrites retained) {
    this.retained = retained;
  }

  void addEntry(long batchIndex, Entry entry) {
    rangesByOrigin
        .computeIfAbsent(entry.originId(), _ -> new TreeMap<>())
        .merge(
            batchIndex,
            new TimestampRange(entry.timestamp(), entry.timestamp()),
            TimestampRange::mergeRange);
  }

  /**
   * Durably raises to {@code csn} the batches that may hold one of the {@code omitted} entries.
   *
   * @param restores those of the node's history
   */
  void raiseCsns(List<Entry> omitted, long csn, Restores restores) {
    Map<Long, NavigableSet<Long>> timestampsByOrigin = new TreeMap<>();
    for (Entry entry : omitted) {
      timestampsByOrigin
          .computeIfAbsent(entry.originId(), _ -> new TreeSet<>())
          .add(entry.timestamp());
    }
    timestampsByOrigin.forEach(
        (originId, timestamps) ->
            rangesByOrigin
                .getOrDefault(originId, Map.of())
                .forEach(
                    (batchIndex, range) -> {
                      if (!timestamps.subSet(range.first(), true, range.last(), true).isEmpty()) {
                        raiseCsn(batchIndex, csn, restores);
                      }
                    }));
  }

  private void raiseCsn(long batchIndex, long csn, Restores restores) {
    RetainedWrites.Batch batch = retained.findBatch(batchIndex);
    if (batch == null) {
      // The quota has dropped it, perhaps under a CSN that precedes the entry's commit.
      retained.advanceDroppedCsn(csn);
      return;
    }
    // Every later recovery reads a batch whose CSN a recovered restore has lost.
    RestoreRecord fork = restores.findFork(batch.csn());
    if (batch.csn() < csn && (fork == null || fork.abandonsLostWrites())) {
      retained.raiseCopyCsn(batch, csn);
    }
  }
}
