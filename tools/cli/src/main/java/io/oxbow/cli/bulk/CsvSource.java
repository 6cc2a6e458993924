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
 * <p>The header is the first row that has every column that the layout requires, and the most of
 * those that a bulk load has types for. That one rule finds the delimiter and skips title rows,
 * without guessing. A second row with those names is refused, unless it repeats the header or is
 * evidently data.
 */
final class CsvSource implements RecordSource {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE_NUMBER = 50;

  /** This many rows without a blank one between them are a table, not the rest of a title. */
  private static final int MIN_TABLE_ROW_COUNT = 10;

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
    List<String> optionalNames =
        layout.optionalColumns().stream().map(CsvHeader::normalizeName).toList();
    declaredTypes.keySet().stream()
        .filter(name -> !optionalNames.contains(name))
        .forEach(expectedNames::add);
  }

  @Override
  public List<String> listTypedColumns() throws IOException {
    try {
      return findHeader().columnNames().stream().filter(declaredTypes::containsKey).toList();
    } catch (CharacterCodingException _) {
      throw file.createDecodingError();
    }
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
    Set<String> names = listIdentifyingNames(header);
    try (CsvRows rows =
        new CsvRows(file, header.delimiter(), header.isExported() && !layout.isLegacy())) {
      int adjacentRowCount = 0;
      for (CsvRows.Row row = rows.readRow(); row != null; row = rows.readRow()) {
        if (row.lineNumber() <= header.lineNumber() || isBlank(row) || header.isRepeatedBy(row)) {
          adjacentRowCount = 0;
          continue;
        }
        if (hasAllNames(header, names, row) && !isDataRow(header, row, adjacentRowCount, rows)) {
          throw new InputException(
              row.lineNumber(),
              "this row and line %d both have the column names %s; delete the one that is not the header, or name another of the header's columns with --type"
                  .formatted(header.lineNumber(), String.join(", ", names)));
        }
        sink.accept(row);
        adjacentRowCount++;
      }
    }
  }

  /** Returns the names that an import of this file alone would require of {@code header}. */
  private Set<String> listIdentifyingNames(CsvHeader header) {
    Set<String> names = new LinkedHashSet<>(expectedNames);
    if (!layout.hasCalls()) {
      header.columnNames().stream().filter(declaredTypes::containsKey).forEach(names::add);
    }
    return names;
  }

  /** A title such as "Sorted by,SKU" passes for the header, and the header then for a row. */
  private static boolean hasAllNames(CsvHeader header, Set<String> names, CsvRows.Row row) {
    for (String name : names) {
      if (!CsvHeader.hasName(row, name)) {
        return false;
      }
    }
    return !header.isExported() && !names.isEmpty();
  }

  /**
   * A value can equal one column's name, as the owner {@code ID} does. Within {@link
   * #MAX_HEADER_LINE_NUMBER} lines, such a row could also be the header below a title, unless it
   * continues a table or ends the file below a normalized header.
   *
   * @param adjacentRowCount the number of data rows directly above {@code row}
   * @param laterRows skipped through its first row that is not blank, if the result is false
   */
  private static boolean isDataRow(
      CsvHeader header, CsvRows.Row row, int adjacentRowCount, CsvRows laterRows)
      throws IOException {
    List<String> sharedNames =
        header.columnNames().stream()
            .filter(name -> !name.isEmpty() && CsvHeader.hasName(row, name))
            .toList();
    if (sharedNames.size() != 1) {
      return false;
    }
    String cell = row.getCell(header.columnNames().indexOf(sharedNames.getFirst()));
    if (CsvHeader.normalizeName(cell).equals(sharedNames.getFirst())) {
      return false;
    }
    return row.lineNumber() > MAX_HEADER_LINE_NUMBER
        || (adjacentRowCount > 0
            && header.isNormalized()
            && header.namesEveryValue(row)
            && (adjacentRowCount >= MIN_TABLE_ROW_COUNT || !skipToNextValue(laterRows)));
  }

  /** Returns false if all remaining rows are blank. */
  private static boolean skipToNextValue(CsvRows rows) throws IOException {
    CsvRows.Row row = rows.readRow();
    while (row != null && isBlank(row)) {
      row = rows.readRow();
    }
    return row != null;
  }

  private CsvHeader findHeader() throws IOException {
    CsvHeader best = null;
    int bestNameCount = -1;
    for (char delimiter : DELIMITERS) {
      try (CsvRows rows = new CsvRows(file, delimiter, /* isExact= */ false)) {
        CsvRows.Row row;
        while ((row = rows.readRow()) != null && row.lineNumber() <= MAX_HEADER_LINE_NUMBER) {
          CsvHeader candidate = CsvHeader.create(delimiter, row);
          if (!candidate.columnNames().containsAll(expectedNames)) {
            continue;
          }
          int nameCount = listIdentifyingNames(candidate).size();
          if (best == null
              || nameCount > bestNameCount
              || (nameCount == bestNameCount && row.lineNumber() < best.lineNumber())) {
            best = candidate;
            bestNameCount = nameCount;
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
