package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code oxbow import} of files that move stored bookings. */
@Timeout(600)
class BookingImportTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Instant START = Instant.parse("2027-03-01T00:00:00Z");
  private static final int BOOKINGS_PER_DOCK = 20;
  private static final String CSV_IMPORT = "import %s --key {key} --type bookings=json --dir %s";

  @TempDir private static Path files;
  private static Path directory;

  @BeforeAll
  static void startCluster() {
    directory = files.resolve("cluster");
    runForJson(
        "cluster start --dir %s --jvm-option hq=%s --jvm-option sites=%s --sites 1 --base-port 0",
        directory, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    runForJson(
        "write put_site site=imports subscriptions=[] writable_partitions=[\"checked\",\"versions\",\"plain\",\"overwrite\",\"fields\",\"stale\",\"resumed\",\"cancelled\"] --dir %s",
        directory);
  }

  @AfterAll
  static void stopCluster() {
    runForJson("cluster stop --dir %s", directory);
  }

  /** Each booking takes the hour of its neighbour, and those of the first dock go to a new one. */
  @ParameterizedTest
  @CsvSource({"versions,''", "plain,' --overwrite'", "overwrite,' --overwrite'"})
  void importMovesMoreBookingsThanAChunkHolds(String partition, String option) throws Exception {
    int dockCount = 60;
    importRecords(partition, createRecords(dockCount, "D0", 0));
    Map<String, ObjectNode> rows = exportRows(partition);
    Map<String, ObjectNode> moved = createRecords(dockCount, "new", 1);
    moved.put("dock/D0/2027-03-01", createDay());
    moved.forEach(
        (key, value) ->
            rows.computeIfAbsent(key, _ -> createRow(partition, key, value))
                .withObjectProperty("value")
                .setAll(value));
    if (partition.equals("plain")) {
      rows.values().forEach(row -> row.remove("exported_version"));
    }
    Path file = writeRows(rows.values());

    JsonNode summary = runForJson("import %s --dir %s" + option, file, directory);

    assertThat(summary.path("imported_count").asInt()).isEqualTo(rows.size());
    assertThat(exportValues(partition)).isEqualTo(moved);
    runForJson(
        "write reschedule_booking partition=%s booking_id=b1-0 dock=E start=%s end=%s --dir %s",
        partition, START, START.plusSeconds(60), directory);
    Map<String, ObjectNode> rescheduled = exportValues(partition);
    runForJson("import %s --dir %s" + option, file, directory);
    assertThat(exportValues(partition)).isEqualTo(rescheduled);
  }

  @Test
  void exportOfSomeFieldsMovesABookingToADayThatItAdds() throws Exception {
    bookDock("fields", "b", "D", 0);
    Path file = files.resolve("fields.csv");
    runForJson("export fields --fields dock,bookings --output %s --dir %s", file, directory);
    List<String> lines = new ArrayList<>(Files.readAllLines(file));
    String day = lines.getLast();
    lines.set(1, lines.get(1).replace(",D,", ",E,"));
    lines.set(2, day.replaceFirst("\"\\[.*]\"", "[]"));
    lines.add(day.replace("dock/D/", "dock/E/").replaceFirst("v1-[-0-9a-f]+", ""));
    Files.write(file, lines);

    runForJson(CSV_IMPORT, file, directory);

    Map<String, ObjectNode> values = exportValues("fields");
    assertThat(values.get("booking/b").path("dock").asText()).isEqualTo("E");
    assertThat(values.get("booking/b").path("start").asText()).isEqualTo(START.toString());
    assertThat(values.get("dock/D/2027-03-01").path("bookings")).isEmpty();
    assertThat(values.get("dock/E/2027-03-01").findValuesAsText("booking_id")).containsExactly("b");
  }

  @Test
  void moveKeepsABookingThatItsFileLacks() throws Exception {
    importRecords("stale", createRecords(1, "D", 0));
    bookDock("stale", "later", "D", BOOKINGS_PER_DOCK);
    Map<String, ObjectNode> before = exportValues("stale");
    Path file = writeRecords("stale", createRecords(1, "D", 1));

    assertThat(runForError("import %s --overwrite --dir %s", file, directory))
        .contains("would lose the entry of booking later");
    assertThat(exportValues("stale")).isEqualTo(before);
  }

  @Test
  void importResumesAfterAMoveHasDeletedTheDayThatItEmptied() throws Exception {
    bookDock("resumed", "a", "D1", 0);
    bookDock("resumed", "b", "D2", 0);
    Path file = writeMoves("resumed", Map.of("a", "D3", "b", "D4"));
    assertThat(
            Commands.runInterceptedImport(
                CSV_IMPORT, file, directory, () -> bookDock("resumed", "blocker", "D4", 0)))
        .contains("dock/D4/2027-03-01 exists");
    assertThat(exportValues("resumed")).doesNotContainKey("dock/D1/2027-03-01");
    cancelBooking("resumed", "blocker");

    runForJson(CSV_IMPORT, file, directory);

    Map<String, ObjectNode> values = exportValues("resumed");
    assertThat(values.get("booking/a").path("dock").asText()).isEqualTo("D3");
    assertThat(values.get("booking/b").path("dock").asText()).isEqualTo("D4");
    assertThat(values.get("dock/D1/2027-03-01").path("bookings")).isEmpty();
  }

  @Test
  void bookingWithoutItsEntryLoadsNoDay() throws Exception {
    Map<String, ObjectNode> records = createRecords(60, "D0", 0);
    records.get("booking/b59-3").put("dock", "D1");

    assertThat(runForError("import %s --dir %s", writeRecords("checked", records), directory))
        .contains("booking/b59-3");
    assertThat(runForJson("scan checked --view latest --dir %s", directory).path("records"))
        .isEmpty();
  }

  @Test
  void moveOfACancelledBookingBlocksNoSlot() throws Exception {
    bookDock("cancelled", "a", "D1", 0);
    Path file = writeMoves("cancelled", Map.of("a", "D3"));
    cancelBooking("cancelled", "a");

    assertThat(runForError(CSV_IMPORT, file, directory)).contains("booking/a was deleted");
    assertThat(exportValues("cancelled")).isEmpty();
  }

  /** Writes an export of some fields that moves bookings, each alone in its day, to new docks. */
  private static Path writeMoves(String partition, Map<String, String> docksByBookingId)
      throws Exception {
    Path file = files.resolve(partition + ".csv");
    runForJson("export %s --fields dock,bookings --output %s --dir %s", partition, file, directory);
    List<String> lines = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      for (Map.Entry<String, String> move : docksByBookingId.entrySet()) {
        if (line.contains("booking/" + move.getKey())) {
          line = line.replaceFirst(",D\\d,", "," + move.getValue() + ",");
        } else if (line.contains("\"" + move.getKey() + "\"")) {
          lines.add(
              line.replaceFirst("/D\\d/", "/" + move.getValue() + "/")
                  .replaceFirst("v1-[-0-9a-f]+", ""));
          line = line.replaceFirst("\"\\[.*]\"", "[]");
        }
      }
      lines.add(line);
    }
    return Files.write(file, lines);
  }

  private static void cancelBooking(String partition, String id) {
    runForJson(
        "write cancel_booking partition=%s booking_id=%s --dir %s", partition, id, directory);
  }

  /** Returns the days and bookings of {@code dockCount} docks, rotated by {@code hourOffset}. */
  private static Map<String, ObjectNode> createRecords(
      int dockCount, String firstDock, int hourOffset) {
    Map<String, ObjectNode> records = new TreeMap<>();
    for (int dockIndex = 0; dockIndex < dockCount; dockIndex++) {
      String dock = dockIndex == 0 ? firstDock : "D" + dockIndex;
      ObjectNode day = createDay();
      records.put("dock/" + dock + "/2027-03-01", day);
      for (int index = 0; index < BOOKINGS_PER_DOCK; index++) {
        String id = "b" + dockIndex + "-" + index;
        Instant start = START.plusSeconds(3600L * ((index + hourOffset) % BOOKINGS_PER_DOCK));
        ObjectNode interval =
            MAPPER
                .createObjectNode()
                .put("start", start.toString())
                .put("end", start.plusSeconds(3600).toString());
        ((ArrayNode) day.get("bookings")).add(interval.deepCopy().put("booking_id", id));
        records.put("booking/" + id, interval.put("dock", dock));
      }
    }
    return records;
  }

  private static ObjectNode createDay() {
    ObjectNode day = MAPPER.createObjectNode();
    day.putArray("bookings");
    return day;
  }

  private static ObjectNode createRow(String partition, String key, ObjectNode value) {
    return MAPPER
        .createObjectNode()
        .put("partition", partition)
        .put("key", key)
        .set("value", value.deepCopy());
  }

  private static void bookDock(String partition, String id, String dock, int hour) {
    Instant start = START.plusSeconds(3600L * hour);
    runForJson(
        "write book_dock partition=%s booking_id=%s dock=%s start=%s end=%s --dir %s",
        partition, id, dock, start, start.plusSeconds(3600), directory);
  }

  private static void importRecords(String partition, Map<String, ObjectNode> records)
      throws Exception {
    runForJson("import %s --dir %s", writeRecords(partition, records), directory);
  }

  private static Path writeRecords(String partition, Map<String, ObjectNode> records)
      throws Exception {
    List<ObjectNode> rows = new ArrayList<>();
    records.forEach((key, value) -> rows.add(createRow(partition, key, value)));
    return writeRows(rows);
  }

  private static Path writeRows(Iterable<ObjectNode> rows) throws Exception {
    List<String> lines = new ArrayList<>();
    rows.forEach(row -> lines.add(row.toString()));
    return Files.write(Files.createTempFile(files, "import", ".jsonl"), lines);
  }

  private static Map<String, ObjectNode> exportRows(String partition) throws Exception {
    Path file = Files.createTempDirectory(files, "export").resolve("export.jsonl");
    runForJson("export %s --output %s --dir %s", partition, file, directory);
    Map<String, ObjectNode> rows = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      ObjectNode row = (ObjectNode) MAPPER.readTree(line);
      rows.put(row.path("key").asText(), row);
    }
    return rows;
  }

  /** Returns the records without the hashes of write ids. */
  private static Map<String, ObjectNode> exportValues(String partition) throws Exception {
    Map<String, ObjectNode> values = exportRows(partition);
    values.replaceAll((_, row) -> row.withObjectProperty("value").without("holding_id"));
    return values;
  }
}
