package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.RecordAccess;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The functions {@code scan}, {@code lookup} and {@code lookup_range}. Each lists keys through the
 * {@link RecordReader}, and then reads those records as {@code read} does. Only they are metered,
 * and never the deleted rows that a reader skips, in which nodes differ. Every int is a reference
 * into the frame.
 */
public final class RangeReads {
  /** About the time of a seek. */
  static final int STEPS_PER_RANGE_READ = 512;

  private static final byte[] ID = Values.fromJava("id");
  private static final byte[] KEY = Values.fromJava("key");
  private static final byte[] VALUE = Values.fromJava("value");
  private static final byte[] NO_BOUND = Values.fromJava(null);

  /** The arguments of one range read. */
  private record Range(RecordKey start, RecordKey end, long limit) {}

  private final Frame frame;
  private final RecordAccess records;
  private final WriteContext context;

  /** Leaves out the records that an observation has read. */
  private final RangeCandidates candidates;

  private boolean hidesOtherRecords;
  private @Nullable RangeChoice preferredChoice;

  /** The first read that returned each record of {@link #preferredChoice}. */
  private final Map<RecordKey, Range> rangesByPreferredKey = new HashMap<>();

  private boolean hasOverlappingReads;

  /** Created on first use, since it has a {@link Transaction} of its own. */
  private @Nullable IndexMaintainer maintainer;

  RangeReads(Frame frame, RecordAccess records, WriteContext context) {
    this.frame = frame;
    this.records = records;
    this.context = context;
    candidates = new RangeCandidates(frame);
  }

  void reset() {
    candidates.reset();
    preferredChoice = null;
  }

  public RangeCandidates getCandidates() {
    return candidates;
  }

  /**
   * Until the next reset, a range that has records of {@code choice} lists those first, and with
   * {@code hidesOthers} no other. The reader must return whole records.
   */
  public void preferChoice(RangeChoice choice, boolean hidesOthers) {
    preferredChoice = choice;
    hidesOtherRecords = hidesOthers;
    rangesByPreferredKey.clear();
    hasOverlappingReads = false;
  }

  /**
   * Returns whether two different reads have listed one record first since {@link #preferChoice}.
   * One of them may not be the read that selects it.
   */
  public boolean hasOverlappingReads() {
    return hasOverlappingReads;
  }

  int scanRecords(RecordReader reader, int partition, int prefix, int limit) {
    String keyPrefix = frame.getString(prefix);
    RecordKey start = RecordKey.of(frame.getString(partition), keyPrefix);
    if (start.getKeyBytes().length > RecordKey.MAX_KEY_BYTES) {
      throw new EvaluationException("prefix exceeds " + RecordKey.MAX_KEY_BYTES + " bytes");
    }
    // A prefix continues with UTF-8, which is below every hidden prefix.
    RecordKey end = start.appendByte(IndexEntries.KEY_PREFIX);
    return appendRecords(
        partition,
        start,
        listKeys(reader, start, end, limit),
        new Range(start, end, frame.getInt(limit)),
        (_, _) -> true);
  }

  int lookUpRecords(
      Catalog catalog,
      RecordReader reader,
      int partition,
      int name,
      int values,
      int from,
      int to,
      int limit) {
    IndexRecord index = readReadyIndex(catalog, reader, frame.abbreviateString(name));
    frame.checkComplete(values);
    frame.chargeBytes(frame.getEnd(values) - values);
    byte[] fields = frame.copyValue(values);
    RecordKey prefix =
        createKey(
            "values", () -> IndexEntries.createPrefix(frame.getString(partition), index, fields));
    RecordKey start =
        createKey("from", () -> IndexEntries.createStart(prefix, index, fields, copyBound(from)));
    RecordKey end =
        createKey("to", () -> IndexEntries.createEnd(prefix, index, fields, copyBound(to)));
    List<RecordKey> keys = new ArrayList<>();
    for (RecordKey entryKey : listKeys(reader, start, end, limit)) {
      keys.add(IndexEntries.getRecordKey(index, entryKey));
    }
    return appendRecords(
        partition,
        RecordKey.of(frame.getString(partition), index.prefix()),
        keys,
        new Range(start, end, frame.getInt(limit)),
        (key, record) -> hasEntry(index, start, end, key, frame.copyValue(record)));
  }

  private byte[] copyBound(int bound) {
    if (bound == Frame.NULL) {
      return NO_BOUND;
    }
    frame.checkComplete(bound);
    frame.chargeBytes(frame.getEnd(bound) - bound);
    return frame.copyValue(bound);
  }

  private static RecordKey createKey(String argument, Supplier<RecordKey> factory) {
    try {
      return factory.get();
    } catch (InvalidFieldException e) {
      throw new EvaluationException(String.valueOf(e.withParent(argument).getMessage()));
    }
  }

  private boolean hasEntry(
      IndexRecord index, RecordKey start, RecordKey end, RecordKey key, byte[] record) {
    maintainer = maintainer == null ? new IndexMaintainer() : maintainer;
    long startSteps = maintainer.getTotalCostSteps();
    RecordKey entryKey = maintainer.computeEntryKey(index, key, record, _ -> null);
    frame.chargeSteps((int) (maintainer.getTotalCostSteps() - startSteps));
    return entryKey != null && entryKey.compareTo(start) >= 0 && entryKey.compareTo(end) < 0;
  }

  /**
   * Puts the index's record in the read set, so that the write runs again when its state changes.
   * During a site's rebase the catalog is ahead of the published rows, and both must agree.
   */
  private static IndexRecord readReadyIndex(Catalog catalog, RecordReader reader, String name) {
    byte[] stored = reader.read(IndexRecord.createKey(name));
    IndexRecord index = catalog.getIndex(name);
    if (index == null || index.state() == IndexRecord.State.DROPPING) {
      throw new AbortException(Execution.UNKNOWN_INDEX, "index '" + name + "' is not registered");
    }
    if (index.state() != IndexRecord.State.READY || !Arrays.equals(stored, index.encoded())) {
      throw new AbortException(
          Execution.INDEX_NOT_READY, "index '" + name + "' is still being built");
    }
    return index;
  }

  private List<RecordKey> listKeys(RecordReader reader, RecordKey start, RecordKey end, int limit) {
    long count = frame.getInt(limit);
    if (count < 1 || count > ExecutionLimits.MAX_RANGE_RECORDS) {
      throw new EvaluationException(
          "limit is " + count + ", expected 1 to " + ExecutionLimits.MAX_RANGE_RECORDS);
    }
    frame.chargeSteps(STEPS_PER_RANGE_READ);
    return start.compareTo(end) < 0 ? reader.listKeys(start, end, (int) count) : List.of();
  }

  /**
   * Appends the list of {@code {id, key, value}}, where {@code id} is the key without {@code
   * prefix}.
   *
   * @param isInRange tests a record under {@code prefix}, given its key and its reference
   */
  private int appendRecords(
      int partition,
      RecordKey prefix,
      List<RecordKey> firstKeys,
      Range range,
      BiPredicate<RecordKey, Integer> isInRange) {
    SequencedSet<RecordKey> orderedKeys = listPreferredKeys(partition, prefix, isInRange);
    for (RecordKey key : orderedKeys) {
      hasOverlappingReads |= !rangesByPreferredKey.computeIfAbsent(key, _ -> range).equals(range);
    }
    if (orderedKeys.isEmpty() || !hidesOtherRecords) {
      orderedKeys.addAll(firstKeys);
    }
    List<RecordKey> keys = orderedKeys.stream().limit(range.limit()).toList();
    int prefixLength = prefix.getKeyBytes().length;
    if (!context.isObserving() && keys.size() == range.limit()) {
      candidates.markTruncated();
    }
    int listBase = frame.getStackSize();
    for (RecordKey key : keys) {
      byte[] keyBytes = key.getKeyBytes();
      int keyString = frame.appendString(keyBytes);
      int value = records.read(partition, keyString);
      if (!context.isObserving()) {
        String id =
            new String(
                keyBytes, prefixLength, keyBytes.length - prefixLength, StandardCharsets.UTF_8);
        candidates.addRecord(key, id, value);
      }
      int mapBase = frame.getStackSize();
      pushField(ID, frame.appendString(keyBytes, prefixLength, keyBytes.length));
      pushField(KEY, keyString);
      pushField(VALUE, value);
      frame.push(frame.popContainer(Encoding.MAP, mapBase));
    }
    return frame.popContainer(Encoding.LIST, listBase);
  }

  private SequencedSet<RecordKey> listPreferredKeys(
      int partition, RecordKey prefix, BiPredicate<RecordKey, Integer> isInRange) {
    SequencedSet<RecordKey> keys = new LinkedHashSet<>();
    for (RecordKey key : preferredChoice == null ? List.<RecordKey>of() : preferredChoice.keys()) {
      frame.chargeSteps(1);
      if (key.startsWith(prefix)) {
        int record = records.read(partition, frame.appendString(key.getKeyBytes()));
        if (record != Frame.NULL && isInRange.test(key, record)) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  private void pushField(byte[] name, int value) {
    frame.push(frame.appendEncoded(name, 0, name.length));
    frame.push(value);
  }
}
