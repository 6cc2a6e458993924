package io.oxbow.cli.bulk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An input file. Every pass over it yields the same records in the same order. */
interface RecordSource {
  /** Throws {@link InputException} at the first line that cannot be imported. */
  void readRecords(Consumer<ImportRecord> consumer) throws IOException;

  /** Returns the normalized names of the columns to which a declared type applies. */
  default List<String> listTypedColumns() throws IOException {
    return List.of();
  }

  /** Reads the whole input, and returns the line of a record that it has. */
  default long findLine(String partition, String key) {
    AtomicLong lineNumber = new AtomicLong();
    try {
      readRecords(
          row -> {
            if (row.key().equals(key) && row.partition().equals(partition)) {
              lineNumber.set(row.lineNumber());
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lineNumber.get();
  }
}
