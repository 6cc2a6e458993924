package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One bounded step of building or dropping an index, which the commit group orders among the
 * writes. The leader lists the keys from a state that already has the index in that phase. A record
 * that the list misses was therefore created by a write that also gave it its entry.
 *
 * <p>A committed <em>cursor</em> holds the last key done. A step runs only if it continues the
 * cursor, so one that is repeated, or that follows a lost one, has no effect.
 *
 * @param startCursor the cursor from which the keys were listed; empty at the start
 * @param keys the records to index, or the entries to delete, in ascending order
 * @param endCursor the last key that the leader examined; empty if the phase is complete
 */
public record IndexStep(
    long indexId, boolean isDropping, byte[] startCursor, List<RecordKey> keys, byte[] endCursor) {
  private static final String CURSOR_PARTITION = "_indexes";

  /** Returns the committed cursor of the current phase of {@code index}. */
  public static byte[] readCursor(RecordReader reader, IndexRecord index) {
    byte[] cursor = reader.read(createCursorKey(index, index.state()));
    return cursor == null ? new byte[0] : cursor;
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(64 + 32 * keys.size());
    output.writeVarint(indexId);
    output.writeByte(isDropping ? 1 : 0);
    output.writeBytes(startCursor);
    output.writeBytes(endCursor);
    keys.forEach(key -> output.writeBytes(key.getEncoded()));
    return output.toByteArray();
  }

  public static IndexStep decode(ByteReader input) {
    long indexId = input.readVarint();
    boolean isDropping = input.readByte() != 0;
    byte[] startCursor = input.readBytes();
    byte[] endCursor = input.readBytes();
    List<RecordKey> keys = new ArrayList<>();
    while (input.hasRemaining()) {
      keys.add(RecordKey.wrap(input.readBytes()));
    }
    return new IndexStep(indexId, isDropping, startCursor, keys, endCursor);
  }

  /**
   * Returns the step's effects on {@code rows}. It has none if a speculative reader lacks a body.
   */
  public Execution execute(Catalog catalog, RecordReader rows) {
    IndexRecord.State state = isDropping ? IndexRecord.State.DROPPING : IndexRecord.State.BUILDING;
    IndexRecord index =
        catalog.getIndexes().stream()
            .filter(each -> each.id() == indexId && each.state() == state)
            .findFirst()
            .orElse(null);
    if (index == null || !Arrays.equals(readCursor(rows, index), startCursor)) {
      return Execution.NO_CHANGE;
    }
    SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    if (endCursor.length == 0) {
      effects.put(
          IndexRecord.createKey(index.name()),
          isDropping ? null : index.encodeWithState(IndexRecord.State.READY));
      effects.put(createCursorKey(index, IndexRecord.State.BUILDING), null);
      effects.put(createCursorKey(index, state), null);
    } else if (isDropping) {
      keys.forEach(key -> effects.put(key, null));
      effects.put(createCursorKey(index, state), endCursor);
    } else {
      try {
        effects.put(createCursorKey(index, state), addEntries(index, rows, effects));
      } catch (SplitRecords.MissingBodyException e) {
        return Execution.NO_CHANGE;
      }
    }
    return Execution.createSuccess(Outcome.APPLIED, null, effects);
  }

  /** Adds entries until the step has cost as much as a write may, and returns the new cursor. */
  private byte[] addEntries(
      IndexRecord index, RecordReader rows, Map<RecordKey, byte @Nullable []> effects) {
    IndexMaintainer maintainer = new IndexMaintainer();
    for (RecordKey key : keys) {
      RecordKey entryKey = maintainer.computeEntryKey(index, key, rows.read(key), rows);
      if (entryKey != null) {
        effects.put(entryKey, IndexMaintainer.ENTRY_VALUE);
      }
      // The cost includes the bytes read, so this also bounds them, to 16 MiB.
      if (maintainer.getTotalCostSteps() > ExecutionLimits.MAX_STEPS / 4) {
        return key.getEncoded();
      }
    }
    return endCursor;
  }

  private static RecordKey createCursorKey(IndexRecord index, IndexRecord.State state) {
    return RecordKey.of(CURSOR_PARTITION, index.id() + "/" + state.getCode());
  }
}
