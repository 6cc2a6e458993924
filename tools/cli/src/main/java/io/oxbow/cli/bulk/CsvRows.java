package io.oxbow.cli.bulk;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** One pass over a CSV file's rows, with the line on which each starts. */
final class CsvRows implements Closeable {
  record Row(long lineNumber, String[] cells) {
    /** Returns an empty cell for an {@code index} that the row lacks. */
    String getCell(int index) {
      return index >= 0 && index < cells.length ? cells[index] : "";
    }

    int countCharacters() {
      int characterCount = cells.length;
      for (String cell : cells) {
        characterCount += cell.length();
      }
      return characterCount;
    }
  }

  private final CSVParser parser;
  private final Iterator<CSVRecord> records;

  /** If {@code isExact}, spaces around a cell without quotes belong to it. */
  CsvRows(TextFile file, char delimiter, boolean isExact) throws IOException {
    parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(!isExact && delimiter != '\t')
            .get()
            .parse(file.openReader());
    records = parser.iterator();
  }

  /** Returns null at the end of the file. */
  @Nullable Row readRow() throws IOException {
    long lineNumber = parser.getCurrentLineNumber() + 1;
    try {
      return records.hasNext() ? new Row(lineNumber, records.next().values()) : null;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new InputException(
            lineNumber, "a quote is not closed, or text follows a closing quote");
      }
      throw e.getCause();
    }
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
