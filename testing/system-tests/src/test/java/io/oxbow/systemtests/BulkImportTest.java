package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code oxbow import --bulk}, and a fleet that starts from its output. */
@Timeout(600)
class BulkImportTest {
  private static final String STOCK_OPTIONS = " --type available=integer";
  private static final String LOAD =
      "import --bulk %s --file-key stock.csv=stock/{sku} --freight-indexes --topology %s"
          + STOCK_OPTIONS;
  private static final String START =
      "cluster start --dir %s --jvm-option hq=%s --jvm-option sites=%s --sites 1 --owners --base-port 0";
  private static final String INTERVAL =
      "\"start\":\"2027-03-01T08:00:00Z\",\"end\":\"2027-03-01T09:00:00Z\"";

  private static final int KILLED_PARTITION_COUNT = 120;

  @TempDir private Path files;

  @Test
  void fleetStartsWithTheRecordsAndIndexEntriesOfAnOrdinaryImport() throws Exception {
    Path cluster = files.resolve("cluster");
    Path topology = cluster.resolve("topology.json");
    Path backup = files.resolve("input.backup");
    Path site = Files.createDirectories(files.resolve("input/site-001"));
    Path records = Files.write(site.resolve("records.jsonl"), createRecords());
    Files.copy(records, files.resolve("input/global.jsonl"));
    String stockRows =
        IntStream.range(0, 2_500)
            .mapToObj(index -> "S" + index + ";5\n")
            .collect(Collectors.joining("", "SKU;Available\n", ""));
    Path stock =
        Files.writeString(site.resolve("stock.csv"), stockRows.replace("S1500;5", "S1500;-3"));
    runForJson(START, cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    try {
      runForJson("index register --freight --dir %s", cluster);
      Path mistyped = Files.copy(records, files.resolve("input/site-01.jsonl"));
      assertThat(runForError(LOAD, files.resolve("input"), topology)).contains("partition site-01");
      Files.delete(mistyped);
      assertThat(runForError(LOAD, files.resolve("input"), topology))
          .contains("stock.csv line 1502: ");
      assertThat(backup).doesNotExist();
      Files.writeString(stock, stockRows);
      Files.write(
          site.resolve("expired.jsonl"),
          List.of(
              formatRow(
                  "reservation/cart",
                  "\"sku\":\"CART\",\"quantity\":5,\"holder_site\":\"site-001\",\"expires_at\":\"2020-01-01T00:00:00Z\"")));

      JsonNode summary = runForJson(LOAD, files.resolve("input"), topology);

      assertThat(summary.path("earlier_count").asInt()).isEqualTo(createRecords().size());
      assertThat(files.resolve("input.backup.partial")).doesNotExist();
      runForJson("import %s --partition site-001 --site site-001 --dir %s", records, cluster);
      runForJson(
          "import %s --partition site-001 --site site-001 --key stock/{sku} --dir %s"
              + STOCK_OPTIONS,
          stock,
          cluster);
      List<JsonNode> imported = readSiteState(cluster);
      assertThat(imported).hasSize(2_500 + createRecords().size() + 120);
      runForJson("cluster stop --dir %s", cluster);
      String found = "admin create-group --from %s --topology %s --data %s --node hq-1";
      assertThat(runForError(found, backup, topology, cluster)).contains("is not empty");
      assertThat(
              runForError(
                  "admin restore %s --accept-gap --topology %s --data %s --node hq-1",
                  backup, topology, files.resolve("restored")))
          .contains("not a backup of the fleet");
      NodeDirectory.deleteRecursively(cluster);

      runForJson(
          START + " --from %s",
          cluster,
          TestClusters.QUICK_START_OPTION,
          TestClusters.QUICK_START_OPTION,
          backup);

      Commands.waitUntil(
          "the reservation that was due before the topology has expired in the owned partition",
          () -> readSiteState(cluster).stream().anyMatch(BulkImportTest::isExpiredStock));
      assertThat(readSiteState(cluster))
          .filteredOn(record -> !isExpiredStock(record))
          .isEqualTo(imported);
      runForJson("fault wipe hq-2 --dir %s", cluster);
      JsonNode claim =
          runForJson(
              "write reserve_oldest_pallet partition=site-001 sku=A3 holder=ana --site site-001 --wait 60s --dir %s",
              cluster);
      assertThat(claim.at("/result/pallet_id").asText()).isEqualTo("P3");
      assertThat(
              runForJson(
                      "get global pallet/P7 --view latest --node hq-2 --timeout 120s --dir %s",
                      cluster)
                  .at("/value/notes")
                  .asText())
          .hasSize(700);
    } finally {
      Commands.runCommand("cluster stop --dir %s", cluster);
    }
  }

  /** P1 is on its truck. P2 has arrived before its shipment was recorded. */
  @Test
  void exportWithPalletsInTransitFoundsAFleet() throws Exception {
    Path cluster = files.resolve("cluster");
    Path exported = files.resolve("fleet");
    String write = "write --wait 60s --dir %s ";
    String shipment = " shipment_id=T1 transit_partition=global pallet_id=";
    String ship = write + "ship_pallet partition=region-01 to_partition=global" + shipment;
    String receive = write + "receive_pallet partition=global location=IN" + shipment;
    runForJson(START, cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    try {
      for (String id : List.of("P1", "P2")) {
        runForJson(
            write + "create_pallet partition=region-01 location=A sku=S pallet_id=" + id, cluster);
      }
      runForJson(ship + "P1", cluster);
      runForJson(receive + "P2", cluster);
      runForJson("export --all-partitions --output %s --dir %s", exported, cluster);
      runForJson("cluster stop --dir %s", cluster);
      NodeDirectory.deleteRecursively(cluster);
      String load = "import --bulk %s --allow-unknown-partition";
      Path global = exported.resolve("global.jsonl");
      String rows = Files.readString(global);
      Files.writeString(global, rows.replace("T1", "T2"));
      assertThat(runForError(load, exported)).contains("an import must not add to handover/");
      Files.writeString(global, rows);

      runForJson(load, exported);

      runForJson(
          START + " --from %s",
          cluster,
          TestClusters.QUICK_START_OPTION,
          TestClusters.QUICK_START_OPTION,
          files.resolve("fleet.backup"));
      runForJson(receive + "P1", cluster);
      runForJson(ship + "P2", cluster);
      JsonNode pallets = runForJson("scan global --prefix pallet/ --view latest --dir %s", cluster);
      assertThat(pallets.at("/records/0/value/sku").asText()).isEqualTo("S");
      assertThat(pallets.findValuesAsText("location")).containsExactly("IN", "IN");
    } finally {
      Commands.runCommand("cluster stop --dir %s", cluster);
    }
  }

  @Test
  void killedLoadResumesAndGivesTheRowsOfAnUninterruptedOne() throws Exception {
    Path input = Files.createDirectory(files.resolve("input"));
    for (int index = 0; index < KILLED_PARTITION_COUNT; index++) {
      Files.write(input.resolve("p" + index + ".jsonl"), createRecords().subList(1, 1_201));
    }
    String load = "import --bulk %s --output %s --allow-unknown-partition --freight-indexes";
    Path partial = files.resolve("resumed.partial");
    ProcessBuilder builder = Commands.createProcess(files, load, input, files.resolve("resumed"));
    builder.command().add(1, "-XX:ActiveProcessorCount=2");
    Process process = builder.redirectOutput(files.resolve("killed.log").toFile()).start();
    try {
      // Each of the two workers creates such a file just before it stores its partition.
      Commands.waitUntil(
          "a partition is stored",
          () ->
              partial.toFile().isDirectory()
                  && partial.toFile().list((_, name) -> name.matches("internal-p\\d+")).length > 2);
    } finally {
      process.destroyForcibly().waitFor();
    }

    JsonNode summary = runForJson(load, input, files.resolve("resumed"));
    runForJson(load, input, files.resolve("uninterrupted"));

    assertThat(summary.path("record_count").asInt()).isEqualTo(KILLED_PARTITION_COUNT * 1_200);
    assertThat(summary.path("earlier_count").asInt())
        .isBetween(1_200, (KILLED_PARTITION_COUNT - 1) * 1_200);
    assertThat(readRows("resumed"))
        .hasSizeGreaterThan(KILLED_PARTITION_COUNT * 3_000)
        .isEqualTo(readRows("uninterrupted"));
  }

  /** Returns each stored key with the hash of its value. */
  private Map<String, Integer> readRows(String backupName) {
    Map<String, Integer> rows = new HashMap<>();
    try (LocalDisk disk = LocalDisk.openReadOnly(files.resolve(backupName));
        CommittedStore store = new CommittedStore(disk.openCheckpoint("files"));
        StateView view = store.openView();
        StateCursor cursor =
            view.openCursor(KeyRange.ALL_RECORDS, StateCursor.Direction.ASCENDING)) {
      for (Effect row = cursor.readNext(); row != null; row = cursor.readNext()) {
        rows.put(HexFormat.of().formatHex(row.key().getEncoded()), Arrays.hashCode(row.value()));
      }
    }
    return rows;
  }

  /** The booking precedes its day, and is in another chunk. */
  private static List<String> createRecords() {
    List<String> rows = new ArrayList<>();
    rows.add(formatRow("booking/b", "\"dock\":\"D\"," + INTERVAL));
    for (int index = 0; index < 1_200; index++) {
      rows.add(
          formatRow(
              "pallet/P" + index,
              "\"location\":\"yard\",\"sku\":\"A%d\",\"received_at\":\"2027-01-01T00:%02d:%02dZ\",\"notes\":\"%s\""
                  .formatted(index % 10, index / 60, index % 60, "n".repeat(100 * (index % 10)))));
    }
    rows.add(
        formatRow("dock/D/2027-03-01", "\"bookings\":[{\"booking_id\":\"b\"," + INTERVAL + "}]"));
    rows.add(
        formatRow(
            "reservation/r",
            "\"sku\":\"S1\",\"quantity\":2,\"holder_site\":\"site-001\",\"expires_at\":\"2099-01-01T00:00:00Z\""));
    return rows;
  }

  private static boolean isExpiredStock(JsonNode record) {
    return record.path("key").asText().equals("stock/CART")
        && record.path("available").asInt() == 5;
  }

  private static String formatRow(String key, String fields) {
    return "{\"key\":\"%s\",\"value\":{%s}}".formatted(key, fields);
  }

  /** Returns the site's records and an index look-up, without versions and generated fields. */
  private static List<JsonNode> readSiteState(Path cluster) {
    List<JsonNode> records = new ArrayList<>();
    for (String command : List.of("scan site-001", "lookup site-001 pallets_by_sku [\"A3\"]")) {
      for (JsonNode record :
          runForJson(command + " --limit 10000 --view committed --site site-001 --dir %s", cluster)
              .path("records")) {
        records.add(
            ((ObjectNode) record.path("value"))
                .remove(List.of("holding_id", "count_id", "count_time_ms"))
                .put("key", record.path("key").asText()));
      }
    }
    return records;
  }
}
