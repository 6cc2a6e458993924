package io.oxbow.cli.bulk;

import java.util.List;
import java.util.Locale;

/** A CSV file's header row, with its cells and their normalized column names. */
record CsvHeader(char delimiter, long lineNumber, List<String> cells, List<String> columnNames) {
  static CsvHeader create(char delimiter, CsvRows.Row row) {
    List<String> cells = List.of(row.cells());
    return new CsvHeader(
        delimiter, row.lineNumber(), cells, cells.stream().map(CsvHeader::normalizeName).toList());
  }

  /** Returns whether {@code export} wrote the file. */
  boolean isExported() {
    return columnNames.contains(ExportedVersion.FIELD_NAME);
  }

  /** Returns whether every cell is spelled as its column name, which a title's prose is not. */
  boolean isNormalized() {
    return cells.equals(columnNames);
  }

  /** Turns {@code " Pallet ID"} into {@code pallet_id}. */
  static String normalizeName(String name) {
    return SpreadsheetText.trimCell(name).toLowerCase(Locale.ROOT).replaceAll("[\\h\\v-]+", "_");
  }

  /** Paged reports and concatenated files repeat the header between their rows. */
  boolean isRepeatedBy(CsvRows.Row row) {
    for (int index = 0; index < row.cells().length; index++) {
      if (!isName(row.cells()[index], index < columnNames.size() ? columnNames.get(index) : "")) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each cell of {@code row} that is not empty has a column name. */
  boolean namesEveryValue(CsvRows.Row row) {
    for (int index = 0; index < row.cells().length; index++) {
      if ((index >= columnNames.size() || columnNames.get(index).isEmpty())
          && !SpreadsheetText.trimCell(row.cells()[index]).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  static boolean hasName(CsvRows.Row row, String name) {
    for (String cell : row.cells()) {
      if (isName(cell, name)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isName(String cell, String name) {
    int wordLength = name.indexOf('_') < 0 ? name.length() : name.indexOf('_');
    // The first comparison spares nearly every data cell the normalization.
    return SpreadsheetText.trimCell(cell).regionMatches(true, 0, name, 0, wordLength)
        && normalizeName(cell).equals(name);
  }
}
