package io.oxbow.cli.bulk;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads records from CSV as spreadsheets save it.
 *
 * <p>The header is the first row that has every column that the layout names. That one rule finds
 * the delimiter and skips title rows, without guessing. A second row with those names is refused,
 * unless it repeats the header.
 */
final class CsvSource implements RecordSource {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE_NUMBER = 50;

  private final TextFile file;
  private final @Nullable Locale locale;
  private final ImportLayout layout;
  private final Map<String, ColumnType> declaredTypes = new HashMap<>();
  private final Set<String> expectedNames = new LinkedHashSet<>();

  /** {@code locale} decides between the meanings of a number such as 1.200. */
  CsvSource(TextFile file, ImportLayout layout, @Nullable Locale locale) {
    this.locale = locale;
    this.file = file;
    this.layout = layout;
    layout.types().forEach((name, type) -> declaredTypes.put(CsvHeader.normalizeName(name), type));
    if (layout.key() == null) {
      declaredTypes.put(ImportLayout.EXPORTED_VALUE, ColumnType.JSON);
    }
    layout.listAddressFields().forEach(name -> expectedNames.add(CsvHeader.normalizeName(name)));
    declaredTypes.keySet().stream()
        .filter(name -> !layout.optionalColumns().contains(name))
        .forEach(expectedNames::add);
  }

  @Override
  public void readRecords(Consumer<ImportRecord> consumer) throws IOException {
    try {
      CsvHeader header = findHeader();
      CsvRowConverter converter =
          new CsvRowConverter(
              header, layout, declaredTypes, new CellConverter(locale, header.delimiter()));
      ReadAhead.<CsvRows.Row>transferItems(
          sink -> readDataRows(header, sink),
          CsvRows.Row::countCharacters,
          row -> consumer.accept(converter.convertRow(row)));
    } catch (CharacterCodingException _) {
      throw file.createDecodingError();
    }
  }

  private void readDataRows(CsvHeader header, Consumer<CsvRows.Row> sink) throws IOException {
    try (CsvRows rows =
        new CsvRows(file, header.delimiter(), header.isExported() && !layout.isLegacy())) {
      for (CsvRows.Row row = rows.readRow(); row != null; row = rows.readRow()) {
        if (row.lineNumber() > header.lineNumber() && !isBlank(row) && !header.isRepeatedBy(row)) {
          checkIsNoHeader(header, row);
          sink.accept(row);
        }
      }
    }
  }

  /** A title such as "Sorted by,SKU" passes for the header, and the header then for a row. */
  private void checkIsNoHeader(CsvHeader header, CsvRows.Row row) {
    for (String name : expectedNames) {
      if (!CsvHeader.hasName(row, name)) {
        return;
      }
    }
    if (!header.isExported() && !expectedNames.isEmpty()) {
      throw new InputException(
          row.lineNumber(),
          "this row and line %d both have the column names %s; delete the one that is not the header"
              .formatted(header.lineNumber(), String.join(", ", expectedNames)));
    }
  }

  private CsvHeader findHeader() throws IOException {
    CsvHeader best = null;
    for (char delimiter : DELIMITERS) {
      try (CsvRows rows = new CsvRows(file, delimiter, /* isExact= */ false)) {
        long lastLineNumber = best == null ? MAX_HEADER_LINE_NUMBER : best.lineNumber() - 1;
        CsvRows.Row row;
        while ((row = rows.readRow()) != null && row.lineNumber() <= lastLineNumber) {
          CsvHeader candidate = CsvHeader.create(delimiter, row);
          if (candidate.columnNames().containsAll(expectedNames)) {
            best = candidate;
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
                  file.encoding(),
                  layout.key() == null
                      ? "; for other files pass a key such as --key 'stock/{sku}'"
                      : ""));
    }
    return best;
  }

  private static boolean isBlank(CsvRows.Row row) {
    for (int index = 0; index < row.cells().length; index++) {
      if (!SpreadsheetText.trimCell(row.cells()[index]).isEmpty()) {
        return false;
      }
    }
    return true;
  }
}
