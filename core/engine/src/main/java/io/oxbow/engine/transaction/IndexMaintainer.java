package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.BodyRequiredException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.procedure.Completion;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Encoding;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link IndexEntries} of records. An entry depends on the record alone, and not on
 * how it is stored. Expressions run in a frame of their own, so they use none of a procedure's
 * limits. An instance reuses its buffers and belongs to one thread.
 */
final class IndexMaintainer {
  /** The value of every row of {@link IndexEntries}. */
  static final byte[] ENTRY_VALUE = {Encoding.NULL};

  /** The compiler admits no expression that would use the transaction or the context. */
  private final Frame frame =
      new Transaction(new WriteContext(/* isValidation= */ false)).getFrame();

  long getTotalCostSteps() {
    return frame.getTotalCostSteps();
  }

  /**
   * Returns {@code execution} with the changes of entries that its effects on rows imply.
   *
   * @param previousRows the rows before the write
   * @param checkLimits gets the number of effects on entries so far after each entry, and may throw
   */
  Execution addEntryEffects(
      List<IndexRecord> indexes,
      Execution execution,
      RecordReader previousRows,
      IntConsumer checkLimits) {
    SequencedMap<RecordKey, byte @Nullable []> effects = null;
    RecordReader rows = null;
    for (int effect = 0; effect < execution.getEffectCount(); effect++) {
      RecordKey key = execution.getEffectKey(effect);
      if (key.isInternal() || SplitRecords.isHiddenKey(key)) {
        continue;
      }
      String keyName = key.getKey();
      for (IndexRecord index : indexes) {
        if (!keyName.startsWith(index.prefix())) {
          continue;
        }
        rows = rows == null ? new ChangedRows(execution, previousRows) : rows;
        RecordKey previous = computeEntryKey(index, key, previousRows.read(key), previousRows);
        RecordKey current = computeEntryKey(index, key, execution.getEffectValue(effect), rows);
        checkLimits.accept(effects == null ? 0 : effects.size() - execution.getEffectCount());
        if (Objects.equals(previous, current)) {
          continue;
        }
        effects = effects == null ? execution.copyEffects() : effects;
        if (previous != null) {
          effects.put(previous, null);
        }
        if (current != null) {
          effects.put(current, ENTRY_VALUE);
        }
      }
    }
    return effects == null ? execution : execution.withEffects(effects);
  }

  /**
   * Returns the key of the entry of the record with {@code row}, or null if it has none. It reads
   * the body from {@code rows} only if the head does not decide.
   */
  @Nullable RecordKey computeEntryKey(
      IndexRecord index, RecordKey key, byte @Nullable [] row, RecordReader rows) {
    if (row == null) {
      return null;
    }
    try {
      return evaluateFields(index, key, row);
    } catch (BodyRequiredException e) {
      return evaluateFields(
          index, key, Objects.requireNonNull(SplitRecords.completeRecord(rows, key, row)));
    }
  }

  /** Like {@link #computeEntryKey}, but throws {@link BodyRequiredException} to get the body. */
  @Nullable RecordKey evaluateFields(IndexRecord index, RecordKey key, byte[] row) {
    Procedure program = index.program();
    try {
      program.bindRecord(frame, row);
      Completion completion = program.run(frame);
      frame.checkColdCost();
      return completion == Completion.APPLIED
          ? IndexEntries.createKey(index, key, frame.getBytes(), program.getOutput(frame))
          : null;
    } catch (EvaluationException e) {
      return null;
    } catch (AbortException e) {
      // A head only bounds the cost of its record, which alone decides a limit.
      if (SplitRecords.isHead(key, row)) {
        throw new BodyRequiredException();
      }
      return null;
    }
  }

  /** The rows after an execution. */
  private static final class ChangedRows implements RecordReader {
    private final Execution execution;
    private final RecordReader previousRows;
    private @Nullable Map<RecordKey, byte @Nullable []> effects;

    ChangedRows(Execution execution, RecordReader previousRows) {
      this.execution = execution;
      this.previousRows = previousRows;
    }

    @Override
    public byte @Nullable [] read(RecordKey key) {
      effects = effects == null ? execution.copyEffects() : effects;
      return effects.containsKey(key) ? effects.get(key) : previousRows.read(key);
    }
  }
}
