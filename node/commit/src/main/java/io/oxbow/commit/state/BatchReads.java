package io.oxbow.commit.state;

import io.oxbow.engine.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads many keys from the store. Most cache misses ask whether a new id is absent, and ids that
 * come from a counter or a clock are neighbours in key order. One seek then answers for all of
 * them, where a point read costs a filter probe in every table file for each. Any thread may use
 * it.
 */
public final class BatchReads {
  /** Keys are neighbours if they differ only in this many final bytes. */
  private static final int MAX_DIFFERING_BYTES = 3;

  /** A seek reads a block of every table file, so it pays only for this many keys. */
  private static final int MIN_SCANNED_KEYS = 6;

  /** A scan gives up once it has passed this many other records for each key that it answered. */
  private static final int MAX_RECORDS_PER_KEY = 4;

  /** The store looks this many keys up in each table file together. */
  private static final int BATCH_KEY_COUNT = 32;

  private final StateView view;
  private final List<RecordKey> keys;
  private final @Nullable Effect[] records;
  private final AtomicLong remainingBytes;

  /** The records of the keys from {@code batchStart} on, as far as the last batch read them. */
  private List<@Nullable Effect> batch = List.of();

  private int batchStart;
  private boolean batchEndedEarly;

  private BatchReads(StateView view, List<RecordKey> keys, AtomicLong remainingBytes) {
    this.view = view;
    this.keys = keys;
    this.records = new Effect[keys.size()];
    this.remainingBytes = remainingBytes;
  }

  /**
   * Returns the live record of each of the distinct, ascending {@code keys}, or null. Their sizes
   * are subtracted from {@code remainingBytes}, and the array ends early once none remain.
   */
  public static @Nullable Effect[] readRecords(
      StateView view, List<RecordKey> keys, AtomicLong remainingBytes) {
    return new BatchReads(view, keys, remainingBytes).readKeys();
  }

  /**
   * Splits ascending {@code keys} into consecutive slices, each of at least {@code minKeyCount}
   * except the last. Neighbours stay together, since one seek may answer for all of them.
   */
  public static List<List<RecordKey>> splitKeys(List<RecordKey> keys, int minKeyCount) {
    List<List<RecordKey>> slices = new ArrayList<>();
    for (int start = 0, end; start < keys.size(); start = end) {
      end = findNeighboursEnd(keys, Math.min(keys.size(), start + minKeyCount) - 1);
      slices.add(keys.subList(start, end));
    }
    return slices;
  }

  /** Returns the index after the run of neighbours that includes {@code index}. */
  private static int findNeighboursEnd(List<RecordKey> keys, int index) {
    int end = index + 1;
    while (end < keys.size() && areNeighbours(keys.get(end - 1), keys.get(end))) {
      end++;
    }
    return end;
  }

  private @Nullable Effect[] readKeys() {
    for (int start = 0, end; start < keys.size(); start = end) {
      end = findNeighboursEnd(keys, start);
      for (int index = start; index < end; ) {
        if (remainingBytes.get() <= 0) {
          return Arrays.copyOf(records, index);
        }
        boolean mayStartNewIds = index == start && end - start > MIN_SCANNED_KEYS;
        setRecord(index, mayStartNewIds ? view.get(keys.get(index)) : readInBatch(index));
        // Neighbours of an existing record are seldom new ids, and have other records between them.
        boolean startsNewIds = mayStartNewIds && records[index] == null;
        index = startsNewIds ? scanKeys(index + 1, end) : index + 1;
      }
    }
    return records;
  }

  /** Reads one key, and the next ones with it. Once a record was too large for that, it stops. */
  private @Nullable Effect readInBatch(int index) {
    if (index >= batchStart + batch.size() && !batchEndedEarly && index + 1 < keys.size()) {
      List<RecordKey> batchKeys =
          keys.subList(index, Math.min(keys.size(), index + BATCH_KEY_COUNT));
      batch = view.getLeadingRecords(batchKeys);
      batchStart = index;
      batchEndedEarly = batch.size() < batchKeys.size();
    }
    return index < batchStart + batch.size()
        ? batch.get(index - batchStart)
        : view.get(keys.get(index));
  }

  private void setRecord(int index, @Nullable Effect record) {
    records[index] = record;
    if (record != null) {
      remainingBytes.addAndGet(-record.getSizeBytes());
    }
  }

  private static boolean areNeighbours(RecordKey key, RecordKey next) {
    int commonLength = Arrays.mismatch(key.getEncoded(), next.getEncoded());
    return commonLength > key.getPartitionLength()
        && next.getEncoded().length - commonLength <= MAX_DIFFERING_BYTES;
  }

  /** Answers the keys from {@code start} on, and returns the index of the first that it did not. */
  private int scanKeys(int start, int end) {
    KeyRange range =
        KeyRange.ofPartition(keys.get(start).getPartition())
            .startAt(keys.get(start))
            .endAt(keys.get(end - 1));
    int index = start;
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      for (int recordCount = 0;
          index < end
              && remainingBytes.get() > 0
              && recordCount <= MAX_RECORDS_PER_KEY * (index - start + 1);
          recordCount++) {
        Effect record = cursor.readNext();
        if (record == null) {
          return end;
        }
        while (keys.get(index).compareTo(record.key()) < 0) {
          index++;
        }
        if (keys.get(index).equals(record.key())) {
          setRecord(index++, record.isDeletion() ? null : record);
        }
      }
    }
    return index;
  }
}
