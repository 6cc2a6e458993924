package io.oxbow.cli.bulk;

import java.util.List;
import java.util.Locale;

/** A CSV file's header row, with normalized column names. */
record CsvHeader(char delimiter, long lineNumber, List<String> columnNames) {
  /** Turns {@code " Pallet ID"} into {@code pallet_id}. */
  static String normalizeName(String name) {
    return SpreadsheetText.trimCell(name).toLowerCase(Locale.ROOT).replaceAll("[\\h\\v-]+", "_");
  }

  /** Paged reports and concatenated files repeat the header between their rows. */
  boolean isRepeatedBy(CsvRows.Row row) {
    for (int index = 0; index < row.cells().length; index++) {
      String cell = SpreadsheetText.trimCell(row.cells()[index]);
      String name = index < columnNames.size() ? columnNames.get(index) : "";
      // The first comparison spares nearly every data row the normalization.
      if (!cell.regionMatches(true, 0, name, 0, Math.min(1, name.length()))
          || !normalizeName(cell).equals(name)) {
        return false;
      }
    }
    return true;
  }
}
