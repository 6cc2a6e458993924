package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports what export wrote, and compares the rows with the records. */
class ExportRoundTripTest {
  private static final List<String> FIELDS =
      List.of("value", "lotNumber", "Item Name", "a-b", "=x", "7", "größe", "note ");
  private static final List<String> TEXT_PARTS =
      List.of(
          "",
          " ",
          "\u00A0",
          "\t",
          "\r\n",
          "\"",
          "'",
          ",",
          ";",
          "=",
          "=\"7\"",
          "{}",
          "[1]",
          "007",
          "-5",
          "1.5",
          "4.00638E+12",
          "true",
          "FALSE",
          "null",
          "Total",
          "key",
          "A100",
          "é",
          "\uFEFF");
  private static final List<String> OTHER_VALUES =
      List.of(
          "null",
          "true",
          "false",
          "0",
          "-1234",
          "9223372036854775807",
          "1.50",
          "1E+20",
          "[]",
          "[1,\"a\"]",
          "{}",
          "{\"value\":{\"carrier\":\"DHL\"}}");

  @TempDir private Path directory;

  @Test
  void uneditedExportGivesItsRecordsAndSendsNone() throws IOException {
    for (int seed = 1; seed <= 300; seed++) {
      Random random = new Random(seed);
      Map<String, ObjectNode> records = createRecords(random);
      FileFormat format = seed % 4 == 0 ? FileFormat.JSONL : FileFormat.CSV;
      List<String> fields = seed % 2 == 0 ? List.of() : selectFields(random);
      String key = fields.isEmpty() && random.nextBoolean() ? null : "{key}";
      String partition = random.nextBoolean() ? "p" : "{partition}";

      Map<String, String> imported = new TreeMap<>();
      InputCheck.checkRecords(
          createSource(exportRecords(records, format, fields), format, partition, key, Map.of()),
          (row, value) -> {
            assertThat(row.exportedVersion().hasAddress("c", row.partition(), row.key())).isTrue();
            assertThat(row.exportedVersion().isEdited(value)).isFalse();
            imported.put(row.key(), Values.toJson(value));
          });

      Map<String, String> expected = new TreeMap<>();
      records.forEach((name, record) -> expected.put(name, formatFields(record, fields)));
      assertThat(imported).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void editedRowKeepsTheNamesAndValuesOfItsOtherCells() throws IOException {
    String record =
        "{\"lotNumber\":\"L2\",\"a\":\"\",\"b\":\"Bay 4 \",\"c\":\"007\",\"d\":\"[1]\",\"e\":null,\"f\":[1]}";
    Path file = exportFields(record, List.of("lotNumber", "a", "b", "c", "d", "e", "f"));
    // A spreadsheet saves a cell with spaces around it without quotes.
    Files.writeString(
        file, Files.readString(file).replace("L2", "L9").replaceAll("\"([^\",]* )\"", "$1"));

    assertThatThrownBy(() -> readRows(file, "{key}", Map.of()))
        .hasMessageStartingWith("line 2: column f holds booleans or JSON");
    assertThat(readRows(file, "{key}", Map.of("f", ColumnType.JSON)))
        .singleElement()
        .satisfies(
            row -> {
              assertThat(row.key()).isEqualTo("stock/A ");
              assertThat(row.isAsExported()).isFalse();
              assertThat(new String(row.value(), UTF_8)).isEqualTo(record.replace("L2", "L9"));
            });
  }

  @Test
  void declaredTypeDoesNotMakeARowEdited() throws IOException {
    Path file = exportFields("{\"code\":731}", List.of("code"));
    assertThat(readRows(file, "{key}", Map.of("code", ColumnType.TEXT)))
        .singleElement()
        .matches(ImportRecord::isAsExported);
  }

  @Test
  void fieldNamedValueIsNotTakenForTheRecord() throws IOException {
    Path file = exportFields("{\"value\":{\"a\":1}}", List.of("value"));
    assertThatThrownBy(() -> readRows(file, null, Map.of())).hasMessageContaining("--key '{key}'");
  }

  @Test
  void fieldsMayHaveTheNamesOfOtherColumns() throws IOException {
    String record =
        "{\"key\":\"a\",\"partition\":\"b\",\"exported_version\":\"c\",\"v\":\"d\",\"V\":\"old\"}";
    Path file = exportFields(record, List.of("key", "partition", "exported_version", "v", "V"));
    assertThat(readRows(file, "{key}", Map.of()))
        .singleElement()
        .matches(ImportRecord::isAsExported);

    Files.writeString(file, Files.readString(file).replace("old", "new"));
    ImportRecord row = readRows(file, "{key}", Map.of()).getFirst();

    assertThat(row.partition() + "/" + row.key()).isEqualTo("p/stock/A ");
    assertThat(new String(row.value(), UTF_8)).isEqualTo(record.replace("old", "new"));
    assertThatThrownBy(() -> readRows(file, "{key}", Map.of("V", ColumnType.INTEGER)))
        .hasMessageContaining("--type v fits two columns");
  }

  @Test
  void declaredTypeAppliesToTheFieldAndNotToTheAddressOfThatName() throws IOException {
    Path file = exportFields("{\"key\":7,\"name\":\"old\"}", List.of("key", "name"));
    Files.writeString(file, Files.readString(file).replace("old", "new"));

    ImportRecord row = readRows(file, "{key}", Map.of("key", ColumnType.INTEGER)).getFirst();

    assertThat(row.key()).isEqualTo("stock/A ");
    assertThat(new String(row.value(), UTF_8)).isEqualTo("{\"key\":7,\"name\":\"new\"}");
  }

  @Test
  void largestStorableRecordIsImported() throws IOException {
    Path file = exportFields("{\"note\":\"" + "x".repeat(500 << 10) + "\"}", List.of());
    assertThat(readRows(file, null, Map.of())).hasSize(1);
  }

  private Path exportFields(String record, List<String> fields) throws IOException {
    return exportRecords(
        Map.of("stock/A ", (ObjectNode) JsonInput.MAPPER.readTree(record)), FileFormat.CSV, fields);
  }

  private Path exportRecords(
      Map<String, ObjectNode> records, FileFormat format, List<String> fields) throws IOException {
    Path file = directory.resolve("export");
    try (Writer writer = Files.newBufferedWriter(file)) {
      RecordWriter output = new RecordWriter(writer, format, "c", "p", fields);
      records.forEach((key, value) -> output.accept(new PartitionSnapshot.Entry(key, value)));
    }
    return file;
  }

  private static List<ImportRecord> readRows(Path file, String key, Map<String, ColumnType> types)
      throws IOException {
    List<ImportRecord> rows = new ArrayList<>();
    InputCheck.checkRecords(
        createSource(file, FileFormat.CSV, "{partition}", key, types), (row, _) -> rows.add(row));
    return rows;
  }

  private static RecordSource createSource(
      Path file, FileFormat format, String partition, String key, Map<String, ColumnType> types) {
    ImportLayout layout =
        new ImportLayout(
            new KeyTemplate(partition), key == null ? null : new KeyTemplate(key), types, Set.of());
    TextFile text = new TextFile(file, UTF_8);
    return format == FileFormat.CSV
        ? new CsvSource(text, layout, null)
        : new JsonLinesSource(text, layout);
  }

  private static String formatFields(ObjectNode record, List<String> fields) {
    ObjectNode selected = fields.isEmpty() ? record : JsonInput.MAPPER.createObjectNode();
    fields.forEach(field -> selected.set(field, record.get(field)));
    return Values.toJson(Values.fromJson(selected.toString()));
  }

  private static Map<String, ObjectNode> createRecords(Random random) throws IOException {
    Map<String, ObjectNode> records = new TreeMap<>();
    for (int index = 0; index < 20; index++) {
      ObjectNode record = JsonInput.MAPPER.createObjectNode();
      for (String field : selectFields(random)) {
        record.set(field, createValue(random));
      }
      records.put(createText(random), record);
    }
    records.remove("");
    return records;
  }

  private static List<String> selectFields(Random random) {
    List<String> fields = new ArrayList<>(FIELDS);
    Collections.shuffle(fields, random);
    return fields.subList(0, random.nextBoolean() ? 1 : random.nextInt(1, fields.size() + 1));
  }

  private static JsonNode createValue(Random random) throws IOException {
    return random.nextBoolean()
        ? TextNode.valueOf(createText(random))
        : JsonInput.MAPPER.readTree(OTHER_VALUES.get(random.nextInt(OTHER_VALUES.size())));
  }

  private static String createText(Random random) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(1, 4), 0, TEXT_PARTS.size())
        .forEach(index -> text.append(TEXT_PARTS.get(index)));
    return text.toString();
  }
}
