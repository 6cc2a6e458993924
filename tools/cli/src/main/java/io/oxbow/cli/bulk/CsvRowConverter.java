package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.cli.JsonInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the data rows of one pass over a CSV file. Owned by one thread. */
final class CsvRowConverter {
  private static final Pattern NUMBER = Pattern.compile("[-+(]?[\\d.,'\\h]*\\d[-)%]?");
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(?i)[*=\\h]*+((grand |sub[- ]?)?totals?|sum|(gesamt|zwischen)?summe|gesamt|totaal|totale)"
              + "\\h*+([:(=].*|[.*\\h]*+)");

  private final CsvHeader header;
  private final ImportLayout layout;
  private final CellConverter cellConverter;
  private final ColumnType[] types;
  private final boolean[] isUndeclared;
  private final boolean[] isAddress;
  private final String[] cells;
  private final int versionIndex;
  private final Map<String, Integer> indexesByField = new HashMap<>();
  private final Matcher totalLabel = TOTAL_LABEL.matcher("");
  private final ByteArrayOutputStream value = new ByteArrayOutputStream();
  private final JsonGenerator generator;

  /** {@code declaredTypes} has normalized names as its keys. */
  CsvRowConverter(
      CsvHeader header,
      ImportLayout layout,
      Map<String, ColumnType> declaredTypes,
      CellConverter cellConverter)
      throws IOException {
    this.header = header;
    this.layout = layout;
    this.cellConverter = cellConverter;
    List<String> names = header.columnNames();
    int count = names.size();
    while (count > 0 && names.get(count - 1).isEmpty()) {
      count--;
    }
    cells = new String[count];
    types = new ColumnType[count];
    isUndeclared = new boolean[count];
    isAddress = new boolean[count];
    versionIndex = names.indexOf(ExportedVersion.FIELD_NAME);
    for (String field : layout.listAddressFields()) {
      indexesByField.put(field, names.indexOf(CsvHeader.normalizeName(field)));
    }
    for (int index = 0; index < count; index++) {
      String name = names.get(index);
      if (!name.isEmpty() && names.indexOf(name) != index) {
        throw new InputException(header.lineNumber(), "column " + name + " appears twice");
      }
      isAddress[index] = indexesByField.containsValue(index);
      boolean stored =
          layout.key() != null && !name.isEmpty() && !isAddress[index] && index != versionIndex;
      types[index] = declaredTypes.getOrDefault(name, stored ? ColumnType.TEXT : ColumnType.SKIP);
      isUndeclared[index] = stored && !declaredTypes.containsKey(name);
    }
    generator = JsonInput.MAPPER.createGenerator(value).setRootValueSeparator(null);
  }

  ImportRecord convertRow(CsvRows.Row row) throws IOException {
    long lineNumber = row.lineNumber();
    readCells(row);
    String partition = layout.partition().expandFields(lineNumber, this::getCell);
    String key = layout.getKeyTemplate().expandFields(lineNumber, this::getCell);
    value.reset();
    if (layout.key() == null) {
      writeCell(lineNumber, header.columnNames().indexOf(ImportLayout.EXPORTED_VALUE));
    } else {
      generator.writeStartObject();
      for (int index = 0; index < cells.length; index++) {
        if (types[index] != ColumnType.SKIP) {
          generator.writeFieldName(header.columnNames().get(index));
          writeCell(lineNumber, index);
        }
      }
      generator.writeEndObject();
    }
    generator.flush();
    ExportedVersion version =
        versionIndex < 0 ? null : ExportedVersion.parseText(lineNumber, cells[versionIndex]);
    return new ImportRecord(lineNumber, partition, key, value.toByteArray(), version);
  }

  private void readCells(CsvRows.Row row) {
    long lineNumber = row.lineNumber();
    // A row that the user appends to an export has no exported version.
    if (row.cells().length < (versionIndex == cells.length - 1 ? versionIndex : cells.length)) {
      throw new InputException(
          lineNumber,
          "the row has %d fields, but the header has %d"
              .formatted(row.cells().length, cells.length));
    }
    boolean isFirstValue = true;
    for (int index = 0; index < Math.max(cells.length, row.cells().length); index++) {
      String text = index < row.cells().length ? row.cells()[index] : "";
      // An exported file is exact, so its cells are not trimmed.
      String cell = layout.key() == null ? text : SpreadsheetText.trimCell(text);
      if (!cell.isEmpty()) {
        checkCell(lineNumber, index, cell, isFirstValue);
        isFirstValue = false;
      }
      if (index < cells.length) {
        cells[index] = SpreadsheetText.unprotectText(cell);
      }
    }
  }

  /** Refuses what would load without an error, but not as its author meant it. */
  private void checkCell(long lineNumber, int index, String cell, boolean isFirstValue) {
    if (index >= header.columnNames().size()) {
      throw new InputException(
          lineNumber, "field " + (index + 1) + " has no column; quote text that holds a delimiter");
    }
    String name = header.columnNames().get(index);
    if (name.isEmpty()) {
      throw new InputException(lineNumber, "column " + (index + 1) + " has data but no name");
    }
    if ((isAddress[index] || (types[index] != ColumnType.SKIP && types[index] != ColumnType.JSON))
        && NumberParser.isRounded(cell)) {
      throw new InputException(
          lineNumber,
          name + " is " + cell + ": the spreadsheet has rounded it; format the column as text");
    }
    if (layout.key() != null
        && (isAddress[index] || isFirstValue)
        && totalLabel.reset(cell).matches()) {
      throw new InputException(
          lineNumber,
          name + " is " + cell + ": delete the row of totals, or use JSON Lines for such a value");
    }
    // Stored as text, a quantity would fail in every procedure.
    if (isUndeclared[index] && NUMBER.matcher(cell).matches()) {
      throw new InputException(
          lineNumber,
          "column %1$s holds numbers; pass --type %1$s=integer, or =decimal, =text or =skip"
              .formatted(name));
    }
  }

  private String getCell(String field) {
    return cells[Objects.requireNonNull(indexesByField.get(field))];
  }

  private void writeCell(long lineNumber, int index) throws IOException {
    try {
      cellConverter.writeValue(cells[index], types[index], generator);
    } catch (CellConverter.CellException e) {
      throw new InputException(
          lineNumber,
          "%s is \"%.200s\", %s"
              .formatted(header.columnNames().get(index), cells[index], e.getMessage()));
    }
  }
}
