package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the data rows of one pass over a CSV file. The names, keys and text of a file that
 * {@code export} wrote are exact, and so are the types in its unedited rows. Owned by one thread.
 */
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
  private final int valueIndex;
  private final String[] fieldNames;

  /** The columns in which {@code export} wrote fields; none for other files. */
  private final List<Integer> exportedIndexes = new ArrayList<>();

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
    fieldNames = new String[count];
    versionIndex = names.lastIndexOf(ExportedVersion.FIELD_NAME);
    valueIndex = names.indexOf(ImportLayout.EXPORTED_VALUE);
    boolean isExported = header.isExported() && layout.readsExports();
    Set<String> exportedNames = new HashSet<>();
    Set<String> typedNames = new HashSet<>();
    for (String field : layout.listAddressFields()) {
      indexesByField.put(field, names.indexOf(CsvHeader.normalizeName(field)));
    }
    if (layout.checksPartition()) {
      indexesByField.put(ImportLayout.PARTITION_FIELD, names.indexOf(ImportLayout.PARTITION_FIELD));
    }
    for (int index = 0; index < count; index++) {
      String name = names.get(index);
      isAddress[index] = indexesByField.containsValue(index);
      boolean isField =
          !name.isEmpty()
              && index != versionIndex
              && !(isExported
                  && ImportLayout.EXPORTED_ADDRESS.contains(name)
                  && names.indexOf(name) == index);
      fieldNames[index] =
          isExported ? SpreadsheetText.unprotectText(header.cells().get(index)) : name;
      // An exported field can have the name of another column, apart from its case.
      boolean isRepeated =
          isExported
              ? isField && !exportedNames.add(fieldNames[index])
              : !name.isEmpty() && names.indexOf(name) != index;
      if (isRepeated) {
        throw new InputException(header.lineNumber(), "column " + name + " appears twice");
      }
      if (isField && declaredTypes.containsKey(name) && !typedNames.add(name)) {
        throw new InputException(
            header.lineNumber(),
            "--type " + name + " fits two columns; export one of them, or JSON Lines");
      }
      if (isExported && isField) {
        exportedIndexes.add(index);
      }
      boolean stored = layout.key() != null && isField && !isAddress[index];
      // A declared type belongs to the field, and not to the export's own column of that name.
      types[index] =
          !isField && names.indexOf(name) != names.lastIndexOf(name)
              ? ColumnType.SKIP
              : declaredTypes.getOrDefault(name, stored ? ColumnType.TEXT : ColumnType.SKIP);
      isUndeclared[index] = stored && !declaredTypes.containsKey(name);
    }
    generator = JsonInput.MAPPER.createGenerator(value).setRootValueSeparator(null);
  }

  ImportRecord convertRow(CsvRows.Row row) throws IOException {
    long lineNumber = row.lineNumber();
    // A row that the user appends to an export has no exported version.
    if (row.cells().length < (versionIndex == cells.length - 1 ? versionIndex : cells.length)) {
      throw new InputException(
          lineNumber,
          "the row has %d fields, but the header has %d"
              .formatted(row.cells().length, cells.length));
    }
    ExportedVersion version =
        ExportedVersion.parseText(lineNumber, SpreadsheetText.trimCell(row.getCell(versionIndex)));
    boolean isWholeRecord = hasWholeRecord(lineNumber, version);
    ObjectNode exportedFields =
        version == null || isWholeRecord || layout.isLegacy()
            ? null
            : findExportedFields(row, version);
    boolean isExported = version != null && layout.readsExports();
    readCells(row, isExported, /* areFieldsChecked= */ exportedFields == null && !isWholeRecord);
    String partition = layout.expandPartition(lineNumber, this::getCell);
    String key = layout.getKeyTemplate().expandFields(lineNumber, this::getCell);
    value.reset();
    if (isWholeRecord) {
      writeCell(lineNumber, valueIndex, ColumnType.JSON);
    } else {
      writeFields(row, isExported, exportedFields);
    }
    generator.flush();
    return new ImportRecord(
        lineNumber, partition, key, value.toByteArray(), version, exportedFields != null);
  }

  /** Returns whether the column {@code value} holds the record, and not a field of that name. */
  private boolean hasWholeRecord(long lineNumber, @Nullable ExportedVersion version) {
    if (layout.key() != null) {
      return version != null && !version.isPartial() && exportedIndexes.equals(List.of(valueIndex));
    }
    if (version != null && version.isPartial()) {
      throw new InputException(
          lineNumber, "the file was exported with --fields; pass --key '{key}'");
    }
    return true;
  }

  /** Returns the fields that {@code export} wrote in {@code row}, or null if it was edited. */
  private @Nullable ObjectNode findExportedFields(CsvRows.Row row, ExportedVersion version) {
    ObjectNode fields = JsonInput.MAPPER.createObjectNode();
    for (int index : exportedIndexes) {
      fields.set(fieldNames[index], ExportedCells.parseCell(row.getCell(index)));
    }
    try {
      return version.isEdited(Values.fromJson(fields.toString())) ? null : fields;
    } catch (MalformedDataException _) {
      return null;
    }
  }

  private void writeFields(CsvRows.Row row, boolean isExported, @Nullable ObjectNode exportedFields)
      throws IOException {
    generator.writeStartObject();
    for (int index = 0; index < cells.length; index++) {
      if (types[index] == ColumnType.SKIP) {
        continue;
      }
      generator.writeFieldName(fieldNames[index]);
      if (exportedFields != null && isUndeclared[index]) {
        generator.writeTree(exportedFields.get(fieldNames[index]));
      } else if (isExported && types[index] == ColumnType.TEXT && !row.getCell(index).isEmpty()) {
        generator.writeString(cells[index]);
      } else {
        writeCell(row.lineNumber(), index, types[index]);
      }
    }
    generator.writeEndObject();
  }

  private void readCells(CsvRows.Row row, boolean isExported, boolean areFieldsChecked) {
    boolean isFirstValue = true;
    for (int index = 0; index < Math.max(cells.length, row.cells().length); index++) {
      String cell = SpreadsheetText.trimCell(row.getCell(index));
      if (!cell.isEmpty()) {
        checkColumn(row.lineNumber(), index);
      }
      if (index >= cells.length) {
        continue;
      }
      boolean isText = isAddress[index] || types[index] == ColumnType.TEXT;
      if (layout.key() == null || (isExported && isText)) {
        cell = row.getCell(index);
      }
      cells[index] =
          layout.isLegacy()
              ? SpreadsheetText.unprotectLegacyText(cell)
              : SpreadsheetText.unprotectText(cell);
      boolean isExportedText = isExported && isText && cell.startsWith("'");
      if (!cell.isEmpty() && !isExportedText && (areFieldsChecked || isAddress[index])) {
        boolean mayBeTotal = !isExported && (isAddress[index] || isFirstValue);
        checkCell(row.lineNumber(), index, cell, mayBeTotal);
      }
      isFirstValue &= cell.isEmpty();
    }
  }

  private void checkColumn(long lineNumber, int index) {
    if (index >= header.columnNames().size()) {
      throw new InputException(
          lineNumber, "field " + (index + 1) + " has no column; quote text that holds a delimiter");
    }
    if (header.columnNames().get(index).isEmpty()) {
      throw new InputException(lineNumber, "column " + (index + 1) + " has data but no name");
    }
  }

  /** Refuses what would load without an error, but not as its author meant it. */
  private void checkCell(long lineNumber, int index, String cell, boolean mayBeTotal) {
    String name = header.columnNames().get(index);
    boolean isRounded =
        (isAddress[index] || types[index] == ColumnType.TEXT)
            ? NumberParser.hasExponent(cell)
            : types[index] != ColumnType.SKIP
                && types[index] != ColumnType.JSON
                && NumberParser.isRounded(cell);
    if (isRounded) {
      throw new InputException(
          lineNumber,
          name + " is " + cell + ": the spreadsheet has rounded it; format the column as text");
    }
    // The first character spares most cells both patterns.
    char first = cell.charAt(0);
    if (layout.key() != null
        && mayBeTotal
        && !Character.isDigit(first)
        && totalLabel.reset(cell).matches()) {
      throw new InputException(
          lineNumber,
          name + " is " + cell + ": delete the row of totals, or use JSON Lines for such a value");
    }
    // Stored as text, a quantity would fail in every procedure.
    if (isUndeclared[index] && !Character.isLetter(first) && NUMBER.matcher(cell).matches()) {
      throw new InputException(
          lineNumber,
          "column %1$s holds numbers; pass --type %1$s=integer, or =decimal, =text or =skip"
              .formatted(name));
    }
    if (isUndeclared[index] && exportedIndexes.contains(index) && isBooleanOrJson(cell)) {
      throw new InputException(
          lineNumber,
          "column %1$s holds booleans or JSON; pass --type %1$s=boolean, or =json, =text or =skip"
              .formatted(name));
    }
  }

  /** Spreadsheets save booleans in upper case. */
  private static boolean isBooleanOrJson(String cell) {
    return cell.equalsIgnoreCase("true")
        || cell.equalsIgnoreCase("false")
        || ExportedCells.parseCell(cell).isContainerNode();
  }

  private String getCell(String field) {
    int index = Objects.requireNonNull(indexesByField.get(field));
    return index < 0 ? "" : cells[index];
  }

  private void writeCell(long lineNumber, int index, ColumnType type) throws IOException {
    try {
      cellConverter.writeValue(cells[index], type, generator);
    } catch (CellConverter.CellException e) {
      throw new InputException(
          lineNumber,
          "%s is \"%.200s\", %s"
              .formatted(header.columnNames().get(index), cells[index], e.getMessage()));
    }
  }
}
