package io.oxbow.engine.transaction;

import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Write;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Selects the recorded executions that a change of something other than rows may affect. */
@FunctionalInterface
public interface ExecutionFilter {
  /** What an execution did to one row. The values are loaded on demand. */
  interface RowAccess {
    RecordKey getKey();

    boolean isWritten();

    /** Returns the row that the execution read, or null if it was absent or was not read. */
    byte @Nullable [] loadInput();

    /** Returns the row that the execution wrote, or null if it deleted it or wrote none. */
    byte @Nullable [] loadOutput();
  }

  /**
   * Returns whether {@code write} must run again. Both suppliers read pages of the view.
   *
   * @param catalogUses the {@link CatalogUse} bits of its last execution
   */
  boolean matchesExecution(
      Supplier<Write> write, int catalogUses, Supplier<List<RowAccess>> accesses);
}
