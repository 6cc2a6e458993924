package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.cli.JsonInput;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.function.Consumer;

/** Reads records from a file with one JSON object on each line. */
final class JsonLinesSource implements RecordSource {
  private record Line(long number, int length, ObjectNode row) {}

  private final TextFile file;
  private final ImportLayout layout;

  /** The fields of the partition and the key, except for those that are arguments of a call. */
  private final List<String> addressFields;

  JsonLinesSource(TextFile file, ImportLayout layout) {
    this.file = file;
    this.layout = layout;
    this.addressFields =
        layout.listAddressFields().stream()
            .filter(
                field ->
                    layout.isLegacy()
                        || layout.types().getOrDefault(field, ColumnType.SKIP) == ColumnType.SKIP)
            .toList();
  }

  @Override
  public void readRecords(Consumer<ImportRecord> consumer) throws IOException {
    ReadAhead.<Line>transferItems(
        this::parseLines,
        Line::length,
        line -> consumer.accept(convertRow(line.number(), line.row())));
  }

  private void parseLines(Consumer<Line> sink) throws IOException {
    try (BufferedReader reader = new BufferedReader(file.openReader())) {
      long lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        if (!line.isBlank()) {
          sink.accept(
              new Line(
                  lineNumber,
                  line.length(),
                  parseLine(lineNumber, SpreadsheetText.trimCell(line))));
        }
      }
    } catch (CharacterCodingException _) {
      throw file.createDecodingError();
    }
  }

  private static ObjectNode parseLine(long lineNumber, String line) {
    JsonNode json;
    try {
      json = JsonInput.MAPPER.readTree(line);
    } catch (JacksonException e) {
      throw new InputException(lineNumber, "expected one JSON object: " + e.getOriginalMessage());
    }
    if (!(json instanceof ObjectNode row)) {
      throw new InputException(lineNumber, "expected one JSON object on each line");
    }
    return row;
  }

  private ImportRecord convertRow(long lineNumber, ObjectNode row) throws IOException {
    String partition = layout.expandPartition(lineNumber, field -> getText(lineNumber, row, field));
    String key =
        layout.getKeyTemplate().expandFields(lineNumber, field -> getText(lineNumber, row, field));
    ExportedVersion version =
        ExportedVersion.parseText(lineNumber, getText(lineNumber, row, ExportedVersion.FIELD_NAME));
    row.remove(ExportedVersion.FIELD_NAME);
    if (layout.checksPartition()) {
      row.remove(ImportLayout.PARTITION_FIELD);
    }
    if (version != null && layout.readsExports()) {
      row.remove(ImportLayout.EXPORTED_ADDRESS);
    }
    boolean isWholeRecord =
        layout.key() == null
            || (version != null
                && !layout.isLegacy()
                && row.size() == 1
                && row.path(ImportLayout.EXPORTED_VALUE).isObject());
    JsonNode value =
        isWholeRecord ? row.get(ImportLayout.EXPORTED_VALUE) : row.remove(addressFields);
    return new ImportRecord(
        lineNumber,
        partition,
        key,
        JsonInput.MAPPER.writeValueAsBytes(value),
        version,
        /* isAsExported= */ false);
  }

  private static String getText(long lineNumber, ObjectNode row, String field) {
    JsonNode value = row.path(field);
    if (value.isContainerNode() || value.isFloatingPointNumber()) {
      throw new InputException(
          lineNumber, field + " is " + value + ", expected text or an integer");
    }
    return value.asText("");
  }
}
