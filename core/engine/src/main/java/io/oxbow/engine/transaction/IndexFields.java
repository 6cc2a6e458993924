package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.procedure.Completion;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the fields of an index for a tool. An instance belongs to one thread. */
public final class IndexFields {
  private final Frame frame =
      new Transaction(new WriteContext(/* isValidation= */ false)).getFrame();
  private final IndexMaintainer maintainer = new IndexMaintainer();
  private final IndexRecord index;

  public IndexFields(IndexRecord index) {
    this.index = index;
  }

  /** Returns whether the index has an entry for the whole {@code record}. */
  public boolean hasEntry(byte[] record) {
    return maintainer.evaluateFields(index, RecordKey.of("", ""), record) != null;
  }

  /**
   * Returns the values for the whole {@code record}, also those that no entry can have. Returns
   * null if an expression fails.
   */
  public @Nullable List<?> evaluateValues(byte[] record) {
    Procedure program = index.program();
    try {
      program.bindRecord(frame, record);
      return program.run(frame) == Completion.APPLIED
          ? (List<?>) Values.toJava(frame.copyValue(program.getOutput(frame)))
          : null;
    } catch (AbortException _) {
      return null;
    }
  }
}
