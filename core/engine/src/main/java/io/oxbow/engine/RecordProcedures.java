package io.oxbow.engine;

/** The built-in procedures that leave the catalog unchanged. */
final class RecordProcedures {
  private RecordProcedures() {}

  /** Fills a sequence number. */
  static final class Noop extends BuiltInProcedure {
    Noop() {
      super("noop", Role.SCANNER, "{}");
    }

    @Override
    boolean canExecuteAtSite(Write write, RecordReader reader) {
      return true;
    }

    @Override
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      return Execution.NO_CHANGE;
    }
  }
}
