package io.oxbow.cli.bulk;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Iterator;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** One pass over a CSV file's rows, with the line on which each starts. */
final class CsvRows implements Closeable {
  record Row(long lineNumber, String[] cells) {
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

  /** A byte order mark overrides {@code encoding}. */
  CsvRows(Path file, Charset encoding, char delimiter) throws IOException {
    BOMInputStream input =
        BOMInputStream.builder()
            .setPath(file)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : encoding;
    parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(delimiter != '\t')
            .get()
            .parse(new InputStreamReader(input, charset));
    records = parser.iterator();
  }

  /** Returns null at the end of the file. */
  @Nullable Row readRow() {
    long lineNumber = parser.getCurrentLineNumber() + 1;
    try {
      return records.hasNext() ? new Row(lineNumber, records.next().values()) : null;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new InputException(
            lineNumber, "a quote is not closed, or text follows a closing quote");
      }
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
