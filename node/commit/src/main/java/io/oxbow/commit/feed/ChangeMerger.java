package io.oxbow.commit.feed;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Merges several epochs or flush units into what amounts to one flush unit, with only the newest
 * version of each key. The result depends only on its two CSNs. One thread at a time uses it.
 *
 * <p>All effects on internal partitions stay, in their order, since a site follows the whole
 * sequence of its catalog and its verdicts.
 */
final class ChangeMerger {
  /** Half of a flush unit's default size, which also bounds a page of a site's change feed. */
  private static final long MAX_MERGED_BYTES = 4 << 20;

  /** Bounds the CPU time of one merge. */
  private static final long MAX_DECODED_BYTES = 64 << 20;

  /** A merged frame is published later than its first part would be, so it must save this much. */
  private static final int MIN_SAVED_PERCENT = 25;

  private final long afterCsn;
  private final Map<String, Map<RecordKey, Effect>> rowsByPartition = new TreeMap<>();
  private final Map<String, List<Effect>> internalRowsByPartition = new TreeMap<>();
  private long inputBytes;
  private long mergedBytes;

  private ChangeMerger(long afterCsn) {
    this.afterCsn = afterCsn;
  }

  /**
   * Returns the last boundary of {@code range} through which a merge is worthwhile, or {@code
   * afterCsn} if there is none.
   */
  static long findMergeCsn(ChangeRange range, long afterCsn) {
    ChangeMerger merger = new ChangeMerger(afterCsn);
    long mergeCsn = afterCsn;
    int chunkIndex = 0;
    for (ChangeRange.Boundary boundary : range.getBoundaries()) {
      for (; chunkIndex < boundary.chunkCount(); chunkIndex++) {
        merger.addChunk(range.getChunks().get(chunkIndex));
        if (merger.mergedBytes > MAX_MERGED_BYTES || merger.inputBytes > MAX_DECODED_BYTES) {
          return mergeCsn;
        }
      }
      if (100 * (merger.inputBytes - merger.mergedBytes) > MIN_SAVED_PERCENT * merger.inputBytes) {
        mergeCsn = boundary.csn();
      }
    }
    return mergeCsn;
  }

  /** Returns whether all of {@code range} can be merged, whatever that saves. */
  static boolean canMerge(ChangeRange range) {
    return range.getBoundaries().size() > 1
        && range.getChunks().stream().mapToLong(EffectChunks::readRawBytes).sum()
            <= MAX_MERGED_BYTES;
  }

  /** Returns the changes of {@code range} after {@code afterCsn}, merged. */
  static ChangeRange mergeChanges(ChangeRange range, long afterCsn) {
    ChangeMerger merger = new ChangeMerger(afterCsn);
    range.getChunks().forEach(merger::addChunk);
    ChangeRange merged = new ChangeRange(afterCsn);
    merger.internalRowsByPartition.forEach(
        (partition, rows) -> encodeRows(partition, rows, merged));
    merger.rowsByPartition.forEach(
        (partition, rows) ->
            encodeRows(
                partition,
                rows.values().stream().sorted(Comparator.comparing(Effect::key)).toList(),
                merged));
    merged.extendTo(range.getToCsn());
    return merged;
  }

  private void addChunk(byte[] chunk) {
    List<Effect> rows = EffectChunks.decode(chunk);
    if (rows.isEmpty()) {
      return;
    }
    if (rows.getFirst().key().isInternal()) {
      internalRowsByPartition
          .computeIfAbsent(rows.getFirst().key().getPartition(), _ -> new ArrayList<>())
          .addAll(rows);
      inputBytes += chunk.length;
      mergedBytes += chunk.length;
      return;
    }
    Map<RecordKey, Effect> newest =
        rowsByPartition.computeIfAbsent(rows.getFirst().key().getPartition(), _ -> new HashMap<>());
    for (Effect row : rows) {
      inputBytes += row.getSizeBytes();
      // A flush unit may start before afterCsn, and the subscriber has those rows.
      if (row.version() > afterCsn) {
        Effect replaced = newest.put(row.key(), row);
        mergedBytes += row.getSizeBytes() - (replaced == null ? 0 : replaced.getSizeBytes());
      }
    }
  }

  /** As in a flush unit, each chunk but the last is full. */
  private static void encodeRows(String partition, List<Effect> rows, ChangeRange output) {
    EffectChunks.Builder builder = new EffectChunks.Builder(partition);
    for (Effect row : rows) {
      builder.add(row);
      if (builder.getRawBytes() >= EffectChunks.FULL_RAW_BYTES) {
        output.addChunk(builder.build());
      }
    }
    if (!builder.isEmpty()) {
      output.addChunk(builder.build());
    }
  }
}
