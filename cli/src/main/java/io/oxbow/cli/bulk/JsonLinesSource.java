package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.cli.JsonInput;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads records from a file with one JSON object on each line. */
final class JsonLinesSource implements RecordSource {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private record Line(long number, int length, ObjectNode row) {}

  private final Path file;
  private final ImportLayout layout;
  private final List<String> addressFields;

  JsonLinesSource(Path file, ImportLayout layout) {
    this.file = file;
    this.layout = layout;
    this.addressFields = layout.listAddressFields();
  }

  @Override
  public void readRecords(Consumer<ImportRecord> consumer) throws IOException {
    ReadAhead.<Line>transferItems(
        this::parseLines,
        Line::length,
        line -> consumer.accept(convertRow(line.number(), line.row())));
  }

  private void parseLines(Consumer<Line> sink) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(Files.newInputStream(file), layout.encoding()))) {
      long lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        layout.checkDecoded(lineNumber, line);
        String text = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
        if (!text.isBlank()) {
          sink.accept(new Line(lineNumber, text.length(), parseLine(lineNumber, text)));
        }
      }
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
    String partition =
        layout.partition().expandFields(lineNumber, field -> getText(lineNumber, row, field));
    String key =
        layout.getKeyTemplate().expandFields(lineNumber, field -> getText(lineNumber, row, field));
    JsonNode value =
        layout.key() == null ? row.get(ImportLayout.EXPORTED_VALUE) : row.remove(addressFields);
    return new ImportRecord(lineNumber, partition, key, JsonInput.MAPPER.writeValueAsBytes(value));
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
