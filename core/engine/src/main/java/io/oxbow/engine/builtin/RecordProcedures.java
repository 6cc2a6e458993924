package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;

/** The built-in procedures that leave the catalog unchanged. */
final class RecordProcedures {
  private RecordProcedures() {}

  /** Fills a sequence number. */
  static final class Noop extends BuiltInProcedure {
    Noop() {
      super("noop", Role.SCANNER, "{}");
    }

    @Override
    public boolean canExecuteAtSite(Write write, RecordReader reader) {
      return true;
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      return Execution.NO_CHANGE;
    }
  }
}
