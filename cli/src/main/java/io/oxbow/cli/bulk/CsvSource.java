package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.cli.JsonInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Reads records from CSV as spreadsheets save it.
 *
 * <p>The header is the first row that has every column that the layout names. That one rule finds
 * the delimiter and skips title rows, without guessing.
 */
final class CsvSource implements RecordSource {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE_NUMBER = 50;
  private static final Pattern NUMBER = Pattern.compile("[-+(]?[\\d.,' \u00A0]*\\d[-)%]?");
  private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?E\\+\\d\\d");

  private static final List<String> TOTAL_LABELS =
      List.of("total", "totals", "subtotal", "grand total", "sum");

  private record Header(char delimiter, long lineNumber, List<String> columnNames) {}

  private final Path file;
  private final ImportLayout layout;
  private final Map<String, ColumnType> declaredTypes = new HashMap<>();

  CsvSource(Path file, ImportLayout layout) {
    this.file = file;
    this.layout = layout;
    layout.types().forEach((name, type) -> declaredTypes.put(normalizeName(name), type));
    if (layout.key() == null) {
      declaredTypes.put(ImportLayout.EXPORTED_VALUE, ColumnType.JSON);
    }
  }

  @Override
  public void readRecords(Consumer<ImportRecord> consumer) throws IOException {
    Header header = findHeader();
    RowConverter converter = new RowConverter(header);
    ReadAhead.<CsvRows.Row>transferItems(
        sink -> readDataRows(header, sink),
        CsvRows.Row::countCharacters,
        row -> consumer.accept(converter.convertRow(row)));
    converter.checkUndeclaredColumns();
  }

  private void readDataRows(Header header, Consumer<CsvRows.Row> sink) throws IOException {
    try (CsvRows rows = new CsvRows(file, layout.encoding(), header.delimiter())) {
      for (CsvRows.Row row = rows.readRow(); row != null; row = rows.readRow()) {
        if (row.lineNumber() > header.lineNumber() && !isBlank(row)) {
          sink.accept(row);
        }
      }
    }
  }

  private Header findHeader() throws IOException {
    Set<String> expectedNames = new LinkedHashSet<>();
    layout.listAddressFields().forEach(name -> expectedNames.add(normalizeName(name)));
    expectedNames.addAll(declaredTypes.keySet());
    Header best = null;
    for (char delimiter : DELIMITERS) {
      try (CsvRows rows = new CsvRows(file, layout.encoding(), delimiter)) {
        long lastLineNumber = best == null ? MAX_HEADER_LINE_NUMBER : best.lineNumber() - 1;
        CsvRows.Row row;
        while ((row = rows.readRow()) != null && row.lineNumber() <= lastLineNumber) {
          List<String> names = Arrays.stream(row.cells()).map(CsvSource::normalizeName).toList();
          if (names.containsAll(expectedNames)) {
            best = new Header(delimiter, row.lineNumber(), names);
            break;
          }
        }
      } catch (InputException _) {
        // With the wrong delimiter, quotes appear in the wrong places.
      }
    }
    if (best == null) {
      throw new InputException(
          1,
          "no header row has the columns %s (read as %s)%s"
              .formatted(
                  String.join(", ", expectedNames),
                  layout.encoding(),
                  layout.key() == null
                      ? "; for other files pass a key such as --key 'stock/{sku}'"
                      : ""));
    }
    layout.checkDecoded(best.lineNumber(), best.columnNames().toString());
    return best;
  }

  /** Turns {@code " Pallet ID"} into {@code pallet_id}. */
  private static String normalizeName(String name) {
    return trimCell(name).toLowerCase(Locale.ROOT).replaceAll("[\\h\\v-]+", "_");
  }

  /** Also trims no-break spaces, which spreadsheets keep from pasted text. */
  private static String trimCell(String cell) {
    int start = 0;
    int end = cell.length();
    while (start < end && isSpace(cell.charAt(start))) {
      start++;
    }
    while (end > start && isSpace(cell.charAt(end - 1))) {
      end--;
    }
    return cell.substring(start, end);
  }

  private static boolean isSpace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }

  private static boolean isBlank(CsvRows.Row row) {
    for (int index = 0; index < row.cells().length; index++) {
      if (!trimCell(row.cells()[index]).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Converts the rows of one pass. */
  private final class RowConverter {
    private final Header header;
    private final int columnCount;
    private final ColumnType[] types;
    private final String[] cells;
    private final Map<String, Integer> indexesByField = new HashMap<>();

    /** The undeclared columns whose first value is a number, with its line; 0 before any value. */
    private final Map<Integer, Long> numericColumns = new HashMap<>();

    private final ByteArrayOutputStream value = new ByteArrayOutputStream();
    private final JsonGenerator generator;

    RowConverter(Header header) throws IOException {
      this.header = header;
      List<String> names = header.columnNames();
      int count = names.size();
      while (names.get(count - 1).isEmpty()) {
        count--;
      }
      columnCount = count;
      cells = new String[count];
      types = new ColumnType[count];
      for (String field : layout.listAddressFields()) {
        indexesByField.put(field, names.indexOf(normalizeName(field)));
      }
      for (int index = 0; index < count; index++) {
        String name = names.get(index);
        if (!name.isEmpty() && names.indexOf(name) != index) {
          throw new InputException(header.lineNumber(), "column " + name + " appears twice");
        }
        boolean stored =
            layout.key() != null && !name.isEmpty() && !indexesByField.containsValue(index);
        types[index] = declaredTypes.getOrDefault(name, stored ? ColumnType.TEXT : ColumnType.SKIP);
        if (stored && !declaredTypes.containsKey(name)) {
          numericColumns.put(index, 0L);
        }
      }
      generator = JsonInput.MAPPER.createGenerator(value).setRootValueSeparator(null);
    }

    ImportRecord convertRow(CsvRows.Row row) throws IOException {
      long lineNumber = row.lineNumber();
      readCells(row);
      String partition =
          layout.partition().expandFields(lineNumber, field -> getAddressCell(lineNumber, field));
      String key =
          layout
              .getKeyTemplate()
              .expandFields(lineNumber, field -> getAddressCell(lineNumber, field));
      value.reset();
      if (layout.key() == null) {
        writeCell(lineNumber, header.columnNames().indexOf(ImportLayout.EXPORTED_VALUE));
      } else {
        generator.writeStartObject();
        for (int index = 0; index < columnCount; index++) {
          if (types[index] != ColumnType.SKIP) {
            generator.writeFieldName(header.columnNames().get(index));
            writeCell(lineNumber, index);
          }
        }
        generator.writeEndObject();
      }
      generator.flush();
      return new ImportRecord(lineNumber, partition, key, value.toByteArray());
    }

    /** Stored as text, a quantity would load without an error and then fail in every procedure. */
    void checkUndeclaredColumns() {
      numericColumns.forEach(
          (index, lineNumber) -> {
            if (lineNumber > 0) {
              throw new InputException(
                  lineNumber,
                  "column %1$s holds numbers; pass --type %1$s=integer, or =decimal, =text or =skip"
                      .formatted(header.columnNames().get(index)));
            }
          });
    }

    private void readCells(CsvRows.Row row) {
      long lineNumber = row.lineNumber();
      if (row.cells().length < columnCount) {
        throw new InputException(
            lineNumber,
            "the row has %d fields, but the header has %d"
                .formatted(row.cells().length, columnCount));
      }
      for (int index = 0; index < row.cells().length; index++) {
        layout.checkDecoded(lineNumber, row.cells()[index]);
        // An exported file is exact, so its cells are not trimmed.
        String cell = layout.key() == null ? row.cells()[index] : trimCell(row.cells()[index]);
        if (!cell.isEmpty() && header.columnNames().size() <= index) {
          throw new InputException(
              lineNumber,
              "field " + (index + 1) + " has no column; quote text that holds a delimiter");
        }
        if (!cell.isEmpty() && header.columnNames().get(index).isEmpty()) {
          throw new InputException(lineNumber, "column " + (index + 1) + " has data but no name");
        }
        if (index < columnCount) {
          cells[index] = SpreadsheetText.unprotectText(cell);
          if (!cell.isEmpty() && numericColumns.containsKey(index)) {
            trackNumericColumn(lineNumber, index, cell);
          }
        }
      }
    }

    private void trackNumericColumn(long lineNumber, int index, String cell) {
      if (NUMBER.matcher(cell).matches()) {
        numericColumns.replace(index, 0L, lineNumber);
      } else {
        numericColumns.remove(index, 0L);
      }
    }

    private String getAddressCell(long lineNumber, String field) {
      int index = Objects.requireNonNull(indexesByField.get(field));
      String cell = cells[index];
      if (layout.key() != null && cell.contains("E+") && ROUNDED_NUMBER.matcher(cell).matches()) {
        throw new InputException(
            lineNumber,
            field + " is " + cell + ": the spreadsheet has rounded it; format the column as text");
      }
      for (String label : TOTAL_LABELS) {
        if (layout.key() != null && cell.equalsIgnoreCase(label)) {
          throw new InputException(
              lineNumber,
              field
                  + " is "
                  + cell
                  + ": delete the row of totals, or use JSON Lines for such a key");
        }
      }
      return cell;
    }

    private void writeCell(long lineNumber, int index) throws IOException {
      if (!types[index].writeValue(cells[index], generator)) {
        throw new InputException(
            lineNumber,
            "%s is \"%s\", expected %s"
                .formatted(
                    header.columnNames().get(index), cells[index], types[index].getExpectation()));
      }
    }
  }
}
