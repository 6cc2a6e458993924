package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.BodyRequiredException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.RecordLayout;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.FieldNames;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates between the records of one execution and the stored rows of {@link SplitRecords}.
 * Reused for the next write, and owned by the thread of its executor.
 *
 * <p>As a reader it returns heads, until {@link #enableJoins} makes it return whole records. It
 * reads each row once, however often the write runs.
 */
public final class RowMapper implements RecordReader {
  private static final int MAX_LINEAR_SEARCH_ROWS = 16;

  /** Bounds the memory of one write, whose records {@code put_records} does not limit. */
  private static final int MAX_ENTRY_EFFECTS = 1 << 18;

  private static final RecordReader NO_READER = _ -> null;

  private final IndexMaintainer maintainer = new IndexMaintainer();
  private final List<RecordKey> keys = new ArrayList<>();
  private final List<byte @Nullable []> rows = new ArrayList<>();

  /** Indexes a prefix of {@link #keys}, once those are too many for a linear search. */
  private @Nullable Map<RecordKey, Integer> keyIndexes;

  /** The field names that the latest procedures and the indexes of {@link #namesCatalog} use. */
  private FieldNames usedNames = new FieldNames(Stream.empty());

  private Catalog namesCatalog = Catalog.EMPTY;
  private RecordReader reader = NO_READER;
  private boolean isJoining;
  private boolean hasReturnedHead;
  private long readByteCount;

  public void reset(RecordReader rowReader) {
    reader = rowReader;
    keys.clear();
    rows.clear();
    keyIndexes = null;
    isJoining = false;
    hasReturnedHead = false;
    readByteCount = 0;
  }

  /** Ends an execution. An idle executor must not keep the last reader's state on the heap. */
  public void releaseReader() {
    reader = NO_READER;
  }

  /** Returns the cost of all index expressions so far. */
  public long getTotalCostSteps() {
    return maintainer.getTotalCostSteps();
  }

  public void enableJoins() {
    isJoining = true;
    hasReturnedHead = false;
  }

  /** Makes a write that failed on heads run again, since heads only bound the cost of records. */
  public void checkNoHeadReturned() {
    if (hasReturnedHead) {
      throw new BodyRequiredException();
    }
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    if (isJoining) {
      return SplitRecords.readRecord(this::readRow, key);
    }
    byte[] row = readRow(key);
    hasReturnedHead |= SplitRecords.isHead(key, row);
    return row;
  }

  /** Reads no body, and returns no head. */
  boolean hasRecord(RecordKey key) {
    return readRow(key) != null;
  }

  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    return reader.listKeys(start, end, limit);
  }

  @Override
  public long readVersion(RecordKey key) {
    return reader.readVersion(key);
  }

  @Override
  public boolean holdsPartition(RecordKey key) {
    return reader.holdsPartition(key);
  }

  /**
   * Returns {@code execution} with its effects on records replaced by effects on rows, which
   * include index entries.
   */
  public Execution mapEffects(Catalog catalog, Write write, Execution execution) {
    SequencedMap<RecordKey, byte @Nullable []> effects = null;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      byte[] record = execution.getEffectValue(index);
      if (record != null && SplitRecords.isHead(key, record)) {
        checkHead(key, record);
      } else if (!key.isInternal() && mayAffectBody(write, key, record)) {
        effects = effects == null ? execution.copyEffects() : effects;
        putRows(catalog, key, record, effects);
      }
    }
    Execution mapped = effects == null ? execution : execution.withEffects(effects);
    List<IndexRecord> indexes = catalog.getMaintainedIndexes();
    return indexes.isEmpty() ? mapped : addEntryEffects(indexes, write, mapped);
  }

  /**
   * Rejects a write whose entries take too much work, such as an import over many large records.
   */
  private Execution addEntryEffects(List<IndexRecord> indexes, Write write, Execution execution) {
    long maxByteCount = readByteCount + ExecutionLimits.MAX_INDEX_READ_BYTES;
    long maxCostSteps = maintainer.getTotalCostSteps() + ExecutionLimits.MAX_INDEX_STEPS;
    try {
      return maintainer.addEntryEffects(
          indexes,
          execution,
          this::readRow,
          entryCount -> checkLimits(write, entryCount, maxByteCount, maxCostSteps));
    } catch (AbortException e) {
      return Execution.createConflict(
          e.getCode(), Objects.requireNonNull(e.getMessage()), Map.of());
    }
  }

  private void checkLimits(Write write, int entryCount, long maxByteCount, long maxCostSteps) {
    boolean hasTooManyEntries =
        entryCount > MAX_ENTRY_EFFECTS && write.hasFeature(WriteFeature.INDEX_ENTRY_LIMIT);
    boolean isWithinLimits =
        !hasTooManyEntries
            && readByteCount <= maxByteCount
            && maintainer.getTotalCostSteps() <= maxCostSteps;
    // The write of a scheduled call must delete that call. It changes at most MAX_RECORDS records.
    if (isWithinLimits
        || (!write.isInline() && write.getProcedure().equals(ScheduledCalls.RUN_PROCEDURE))) {
      return;
    }
    if (hasTooManyEntries) {
      throw AbortException.createLimitExceeded("the count of index entries", MAX_ENTRY_EFFECTS);
    }
    throw readByteCount > maxByteCount
        ? AbortException.createLimitExceeded(
            "the count of bytes read to update indexes", ExecutionLimits.MAX_INDEX_READ_BYTES)
        : AbortException.createLimitExceeded(
            "the index expressions' step count", ExecutionLimits.MAX_INDEX_STEPS);
  }

  /** A head can be stored only beside the body that it was read with. */
  private void checkHead(RecordKey key, byte[] head) {
    byte[] previous = readRow(key);
    if (previous == null
        || !SplitRecords.isHead(key, previous)
        || !new RecordHead(head, 0).hasSameDescriptor(new RecordHead(previous, 0))
        || RecordLayout.isOversized(head)) {
      throw new BodyRequiredException();
    }
  }

  private boolean mayAffectBody(Write write, RecordKey key, byte @Nullable [] record) {
    if (!write.hasFeature(WriteFeature.SPLIT_RECORDS)) {
      // A command that release 0.1.0 logged must read and store the same rows again.
      return findKey(key) >= 0 && SplitRecords.isHead(key, readRow(key));
    }
    return (record != null && record.length >= RecordLayout.MIN_BODY_BYTES)
        || isReadLimitReached()
        || SplitRecords.isHead(key, readRow(key));
  }

  private void putRows(
      Catalog catalog,
      RecordKey key,
      byte @Nullable [] record,
      Map<RecordKey, byte @Nullable []> effects) {
    RecordKey bodyKey = SplitRecords.getBodyKey(key);
    boolean isPreviousKnown = !isReadLimitReached();
    boolean hasBody = isPreviousKnown && SplitRecords.isHead(key, readRow(key));
    if (record != null && record.length >= RecordLayout.MIN_BODY_BYTES) {
      RecordLayout layout = new RecordLayout(record, getUsedNames(catalog));
      byte[] previous = isPreviousKnown ? SplitRecords.readRecord(this::readRow, key) : null;
      byte[] head =
          hasBody ? layout.createHeadForBody(Objects.requireNonNull(readRow(bodyKey))) : null;
      if (head != null) {
        effects.put(key, head);
        return;
      }
      RecordLayout.Rows split = layout.createRows(previous);
      if (split != null) {
        effects.put(key, split.head());
        effects.put(bodyKey, split.body());
        return;
      }
    }
    if (hasBody || !isPreviousKnown) {
      effects.put(bodyKey, null);
    }
  }

  private FieldNames getUsedNames(Catalog catalog) {
    if (!catalog.equals(namesCatalog)) {
      namesCatalog = catalog;
      usedNames = new FieldNames(catalog.streamUsedFieldNames());
    }
    return usedNames;
  }

  /**
   * No limit of a write bounds the records that it overwrites, so they are read only up to this.
   */
  private boolean isReadLimitReached() {
    return readByteCount > ExecutionLimits.MAX_ALLOCATED_BYTES;
  }

  private byte @Nullable [] readRow(RecordKey key) {
    int index = findKey(key);
    if (index >= 0) {
      return rows.get(index);
    }
    byte[] row = reader.read(key);
    keys.add(key);
    rows.add(row);
    readByteCount += row == null ? 0 : row.length;
    return row;
  }

  private int findKey(RecordKey key) {
    if (keys.size() <= MAX_LINEAR_SEARCH_ROWS) {
      return keys.indexOf(key);
    }
    keyIndexes = keyIndexes == null ? new HashMap<>() : keyIndexes;
    for (int index = keyIndexes.size(); index < keys.size(); index++) {
      keyIndexes.put(keys.get(index), index);
    }
    return keyIndexes.getOrDefault(key, -1);
  }
}
