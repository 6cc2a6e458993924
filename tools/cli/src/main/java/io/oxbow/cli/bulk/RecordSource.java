package io.oxbow.cli.bulk;

import java.io.IOException;
import java.util.function.Consumer;

/** An input file. Every pass over it yields the same records in the same order. */
interface RecordSource {
  /** Throws {@link InputException} at the first line that cannot be imported. */
  void readRecords(Consumer<ImportRecord> consumer) throws IOException;
}
