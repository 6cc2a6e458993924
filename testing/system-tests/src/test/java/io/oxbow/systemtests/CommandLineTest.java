package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.ProcessGroup;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class CommandLineTest {
  private static final String IMPORT_STOCK =
      "import %s --partition %s --key stock/{sku} --type available=integer --dir %s";

  @TempDir private static Path files;
  private static Path directory;

  @BeforeAll
  static void startCluster() {
    directory = files.resolve("a cluster");
    startDetachedCluster("--sites 1 --base-port 0");
    runForJson(
        "write put_site site=imports subscriptions=[] writable_partitions=[\"busy\",\"checked\",\"existing\",\"copy\",\"refused\",\"rerun\",\"resume\"] --dir %s",
        directory);
  }

  @AfterAll
  static void stopCluster() {
    runForJson("cluster stop --dir %s", directory);
  }

  @Test
  void writeAtCutSiteGetsItsVerdictAfterHealing() {
    runForJson("fault cut site-001 --dir %s", directory);
    JsonNode write =
        runForJson(
            "write receive_stock partition=region-01 sku=A100 quantity=5 --session cli --sequence 1 --site site-001 --dir %s",
            directory);
    assertThat(write.path("status").asText()).isEqualTo("tentative");
    assertThat(runCommand("get region-01 stock/A100 --site site-001 --dir %s", directory).output())
        .isEqualTo("stock/A100  {\"addition_count\":1,\"available\":5}  (tentative)\n");
    assertThat(runForError("get region-01/stock/A100 --dir %s", directory))
        .contains("does not exist");
    runForJson("fault heal site-001 --dir %s", directory);
    JsonNode verdict = runForJson("verdict cli 1 --wait 60s --site site-001 --dir %s", directory);
    assertThat(verdict.path("status").asText()).isEqualTo("committed");
    JsonNode page =
        runForJson("scan region-01 --prefix stock/A1 --view latest --dir %s", directory);
    assertThat(page.at("/records/0/value/available").asInt()).isEqualTo(5);
  }

  @Test
  void writeNeverTakesItsSequenceFromANode() {
    var result = runCommand("write noop --session guessed --site site-001 --dir %s", directory);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(runForError("verdict guessed 1 --site site-001 --dir %s", directory)).isNotEmpty();
  }

  @Test
  void indexFollowsAMoveAtACutSite() {
    String lookup = "lookup region-01 by_location %s --site site-001 --view %s --dir %s";
    String write = "write --site site-001 --dir %s ";
    for (String id : List.of("I1", "I2")) {
      runForJson(
          write
              + "create_pallet partition=region-01 location=bin-1 pallet_id="
              + id
              + " --wait 60s",
          directory);
    }
    JsonNode index =
        runForJson("index register by_location pallet/ value.location --dir %s", directory);
    assertThat(index.path("state").asText()).isEqualTo("ready");
    JsonNode firstPage = runForJson(lookup + " --limit 1", "[\"bin-1\"]", "latest", directory);
    String nextPage = lookup + " --after " + firstPage.path("next").asText();
    assertThat(firstPage.findValuesAsText("key")).containsExactly("pallet/I1");
    assertThat(runForJson(nextPage, "[\"bin-1\"]", "latest", directory).findValuesAsText("key"))
        .containsExactly("pallet/I2");
    assertThat(runForError(nextPage, "[\"bin-2\"]", "latest", directory)).contains("after is not");
    // The verdict of this write follows the index to the site.
    runForJson(write + "noop --wait 60s", directory);

    runForJson("fault cut site-001 --dir %s", directory);
    runForJson(
        write + "move_pallet partition=region-01 pallet_id=I1 from=bin-1 to=bin-2", directory);
    assertThat(runForJson(lookup, "[\"bin-2\"]", "tentative", directory).findValuesAsText("key"))
        .containsExactly("pallet/I1");
    assertThat(runForJson(lookup, "[\"bin-2\"]", "committed", directory).path("records")).isEmpty();
    runForJson("fault heal site-001 --dir %s", directory);

    runForJson("index drop by_location --dir %s", directory);
    assertThat(runForJson("index list --dir %s", directory).path("indexes")).isEmpty();
    assertThat(runForError("lookup region-01 by_location --view latest --dir %s", directory))
        .contains("there is no index by_location");
  }

  @Test
  void exceptionIsClearedOnlyAtItsOwnSite() {
    String claim = "write create_pallet partition=region-01 pallet_id=P2 location=yard --dir %s";
    String list = "exceptions list --site site-001 --dir %s";
    runForJson("fault cut site-001 --dir %s", directory);
    runForJson(claim + " --site site-001", directory);
    runForJson(claim + " --wait 60s", directory);
    runForJson("fault heal site-001 --dir %s", directory);
    waitUntil(
        "the exception is listed", () -> !runForJson(list, directory).path("exceptions").isEmpty());
    long csn = runForJson(list, directory).at("/exceptions/0/csn").asLong();

    assertThat(runForError("exceptions clear %s --dir %s", csn, directory))
        .contains("site hq has no exception with CSN " + csn);
    runForJson("exceptions clear %s --site site-001 --dir %s", csn, directory);

    waitUntil(
        "the exception is cleared", () -> runForJson(list, directory).path("exceptions").isEmpty());
  }

  /** The first pick lost its reservation. The second follows a reservation that was rejected. */
  @Test
  void retryActsOnlyOnTheHoldingThatItsWriteSaw() {
    String write = "write %s partition=region-01 --dir %s ";
    String commit = write + "--wait 60s ";
    String submit = write + "--site site-001 ";
    String retry = "exceptions retry %s --site site-001 --dir %s";
    runForJson(commit + "sku=RED quantity=2", "receive_stock", directory);
    runForJson(commit + "sku=RED quantity=1 reservation_id=reused", "reserve_stock", directory);
    runForJson("write noop --site site-001 --wait 60s --dir %s", directory);
    runForJson("fault cut site-001 --dir %s", directory);
    runForJson(submit + "reservation_id=reused", "pick_stock", directory);
    runForJson(submit + "sku=RED quantity=1 reservation_id=chained", "reserve_stock", directory);
    runForJson(submit + "reservation_id=chained", "pick_stock", directory);
    runForJson(commit + "reservation_id=reused", "pick_stock", directory);
    runForJson(commit + "sku=RED quantity=1 reservation_id=winner", "reserve_stock", directory);
    runForJson("fault heal site-001 --dir %s", directory);
    String list = "exceptions list --site site-001 --dir %s";
    waitUntil("all are listed", () -> runForJson(list, directory).path("exceptions").size() == 3);
    JsonNode entries = runForJson(list, directory).path("exceptions");
    runForJson(commit + "sku=RED quantity=2", "receive_stock", directory);
    runForJson(commit + "sku=RED quantity=1 reservation_id=reused", "reserve_stock", directory);
    runForJson("write noop --site site-001 --wait 60s --dir %s", directory);

    Commands.Result stale = runCommand(retry, entries.at("/0/csn"), directory);
    runForJson(retry, entries.at("/1/csn"), directory);
    runForJson("write noop --site site-001 --wait 60s --dir %s", directory);
    runForJson(retry, entries.at("/2/csn"), directory);
    String resolve = "exceptions resolve --all --site site-001 --dir %s";
    String digest =
        runForJson("exceptions groups --site site-001 --dir %s", directory).path("digest").asText();
    assertThat(Commands.runForError(resolve, directory)).contains("nothing was resolved", digest);
    runForJson(resolve + " --digest " + digest, directory);
    runForJson("write noop --site site-001 --wait 60s --dir %s", directory);

    assertThat(stale.output() + stale.errors()).contains("is not the holding that site-001 saw");
    assertThat(
            runForJson("scan region-01 --prefix reservation/ --view latest --dir %s", directory)
                .findValuesAsText("key"))
        .contains("reservation/reused")
        .doesNotContain("reservation/chained");
  }

  @Test
  void usageErrorIsReportedAsJson() {
    Commands.Result result = runCommand("fault nope site-001-a --dir %s --json", directory);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).startsWith("{\"error\":").contains("nope").hasLineCount(1);
  }

  @Test
  void stopEndsPausedNodesAndStartKeepsData() {
    runForJson(
        "write create_pallet partition=global pallet_id=P1 location=yard --wait 60s --dir %s",
        directory);
    JsonNode status = runForJson("cluster status --dir %s", directory);
    assertThat(status.at("/nodes/0").fieldNames())
        .toIterable()
        .containsExactly(
            "name", "site", "url", "pid", "data_dir", "ready", "leader", "csn", "tentative_count");
    List<ProcessHandle> processes =
        status
            .path("nodes")
            .valueStream()
            .map(node -> ProcessHandle.of(node.path("pid").asLong()).orElseThrow())
            .toList();
    runForJson("fault pause site-001-b --dir %s", directory);
    runForJson("cluster stop --dir %s", directory);
    assertThat(processes).hasSize(11).noneMatch(ProcessGroup::isRunning);
    startDetachedCluster("--set log.retention_bytes=100000000");
    JsonNode pallet =
        runForJson("get global/pallet/P1 --view latest --site site-001 --dir %s", directory);
    assertThat(pallet.at("/value/location").asText()).isEqualTo("yard");
  }

  @Test
  void procedureRoundTripsThroughShowAndRegister() throws Exception {
    JsonNode definition = runForJson("procedure show receive_stock --dir %s", directory);
    Path file = files.resolve("procedure.json");
    Files.writeString(file, definition.toString().replace("receive_stock", "restock"));
    runForJson("procedure register %s --dir %s", file, directory);
    waitUntil(
        "the procedure is listed",
        () -> runCommand("procedure list --dir %s", directory).output().contains("restock"));
    runForJson(
        "write restock partition=global sku=restocked quantity=1 --wait 60s --dir %s", directory);
  }

  @Test
  void interruptedImportResumesAndExportRoundTrips() throws Exception {
    int recordCount = 150_000;
    Path input = createStockFile("resume.csv", recordCount, 7);
    Process first = Commands.createProcess(files, IMPORT_STOCK, input, "resume", directory).start();
    try (LocalCluster cluster = LocalCluster.attach(directory)) {
      OxbowClient client = cluster.createAdminClient();
      waitUntil(
          "a chunk commits", () -> client.getRecord("resume", "stock/S0", View.LATEST).isPresent());
      first.destroyForcibly().waitFor();
      client.sendWrite(new Freight("resume").receiveStock("S0", 1), Duration.ofSeconds(60));
    } finally {
      first.destroyForcibly();
    }
    JsonNode summary = runForJson(IMPORT_STOCK, input, "resume", directory);
    assertThat(summary.path("imported_count").asInt()).isLessThan(recordCount);
    assertThat(runForJson(IMPORT_STOCK, input, "resume", directory).path("imported_count").asInt())
        .isZero();

    Path exported = files.resolve("resume.jsonl");
    runForJson("export resume --output %s --dir %s", exported, directory);
    List<String> lines = Files.readAllLines(exported);
    assertThat(lines).hasSize(recordCount);
    assertThat(lines.getFirst())
        .matches(
            "\\{.*\"key\":\"stock/S0\",\"value\":\\{\"addition_count\":1,\"available\":8[,}].*");

    Path copy = files.resolve("copy.jsonl");
    runForJson("import %s --partition copy --dir %s", exported, directory);
    runForJson("export copy --output %s --dir %s", copy, directory);
    assertThat(removeCopySpecificFields(copy).equals(removeCopySpecificFields(exported))).isTrue();
  }

  @Test
  void importOfEditedExportKeepsConcurrentChangesAndOtherFields() throws Exception {
    String create =
        "write create_pallet partition=global pallet_id=%s location=yard --wait 60s --dir %s";
    String move =
        "write move_pallet partition=global pallet_id=E2 from=yard to=gate --wait 60s --dir %s";
    String scan = "scan global --prefix pallet/E --view latest --dir %s";
    String load = "import %s --key {key} --dir %s";
    runForJson(create, "E1", directory);
    runForJson(create, "E2", directory);
    runForJson(
        "write claim_pallet partition=global pallet_id=E1 holder=ana --wait 60s --dir %s",
        directory);
    Path file = files.resolve("pallets.csv");
    runForJson(
        "export global --prefix pallet/E --fields location --output %s --dir %s", file, directory);
    runForJson(move, directory);

    Files.writeString(file, Files.readString(file).replace("E1,yard", "E1,rack"));
    assertThat(runForJson(load, file, directory).path("unedited_count").asInt()).isOne();
    Files.writeString(file, Files.readString(file).replace("E2,yard", "E2,rack"));
    assertThat(runForError(load, file, directory)).contains("pallet/E2 was changed");

    JsonNode records = runForJson(scan, directory).path("records");
    assertThat(records.findValuesAsText("location")).containsExactly("rack", "gate");
    assertThat(records.at("/0/value/holder").asText()).isEqualTo("ana");
  }

  @Test
  void importCallsProcedureOnceForEachRow() throws Exception {
    String load = "import %s --procedure book_dock --partition global --dir %s";
    String rows =
        """
        Booking ID;Dock;Start;End
        101;D7;2027-03-01T08:00:00Z;2027-03-01T09:00:00Z
        102;D7;2027-03-01T08:30:00Z;2027-03-01T09:30:00Z
        103;D7;2027-03-01T09:00:00Z;2027-03-01T10:00:00Z
        """;
    Path file = Files.writeString(files.resolve("bookings.csv"), rows + "104;D7;noon;later");
    assertThat(runForError(load, file, directory)).contains("line 5: args.end");
    Files.writeString(file, rows);
    for (String expectedOutput : List.of("Imported 2 rows", "An earlier run had imported 2")) {
      Commands.Result result = runCommand(load, file, directory);
      assertThat(result.exitCode()).isOne();
      assertThat(result.output()).contains(expectedOutput, "1 were rejected");
      assertThat(result.errors()).contains("line 3: dock_unavailable");
    }
    Files.writeString(file, rows.replace("08:00:00Z", "09:00:00.000+01:00"));
    assertThat(runForError(load, file, directory)).contains("on the lines 2, 4.");
  }

  /** Without the field, the file gives the call that release 0.5.0 made with it. */
  @Test
  void importedCallKeepsTheArgumentThatNamesItsPartition() throws Exception {
    String load = "import %s --procedure create_pallet --partition %s --dir %s";
    String row = "{\"pallet_id\":\"%s\",\"location\":\"yard\"%s}\n";
    String field = ",\"sku\":\"global\"";
    Path file = Files.writeString(files.resolve("template.jsonl"), row.formatted("T1", field));

    runForJson(load, file, "{sku}", directory);

    JsonNode pallet = runForJson("get global pallet/T1 --view latest --dir %s", directory);
    assertThat(pallet.at("/value/sku").asText()).isEqualTo("global");
    runForJson(load, Files.writeString(file, row.formatted("T2", "")), "global", directory);
    assertThat(
            runForError(
                load, Files.writeString(file, row.formatted("T2", field)), "{sku}", directory))
        .contains("has sent 1 calls");
  }

  /** With the apostrophe, the file gives the calls that release 0.2.0 made without it. */
  @Test
  void importOfAnEarlierReleaseRepeatsNoCall() throws Exception {
    String load = "import %s --procedure receive_stock --partition global --dir %s";
    String rows = "sku,quantity\nupgraded,5\n%s=\"007\",1\n";
    runForJson(
        load, Files.writeString(files.resolve("earlier.csv"), rows.formatted("'")), directory);
    Path later = Files.writeString(files.resolve("later.csv"), rows.formatted(""));
    String read = "get global stock/upgraded --view latest --dir %s";

    assertThat(runForError(load, later, directory)).contains("an earlier release has sent 2 calls");
    assertThat(runForJson(read, directory).at("/value/available").asInt()).isEqualTo(5);
    runForJson(load + " --run again", later, directory);
    assertThat(runForJson(read, directory).at("/value/available").asInt()).isEqualTo(10);
  }

  /** A file's calls go to its site's second node first. */
  @Test
  void importLeavesAnIsolatedNode() throws Exception {
    Path input = Files.writeString(files.resolve("isolated.csv"), "sku,quantity\nisolated,5");
    runForJson("fault cut site-001-b --dir %s", directory);
    try {
      runForJson(
          "import %s --procedure receive_stock --partition global --site site-001 --dir %s",
          input, directory);
    } finally {
      runForJson("fault heal site-001-b --dir %s", directory);
    }
    runForJson("write noop --node site-001-b --wait 60s --dir %s", directory);

    JsonNode stock = runForJson("get global stock/isolated --view latest --dir %s", directory);
    assertThat(stock.at("/value/available").asInt()).isEqualTo(5);
  }

  /** The last of 17 chunks is the fourth of its session, and a marker rejects it twice. */
  @Test
  void rerunAfterARejectedChunkSkipsTheCommittedOnes() throws Exception {
    String write = "write --wait 60s --dir %s ";
    String load = "import %s --partition rerun --key {key} --dir %s";
    Runnable createMarker =
        () ->
            runForJson(
                write
                    + "put_records partition=rerun records={\"moved_pallet/P\":{\"to_partition\":\"global\"}}",
                directory);
    Path input =
        Files.writeString(
            files.resolve("rerun.jsonl"),
            IntStream.range(0, 16_000)
                .mapToObj(index -> "{\"key\":\"stock/S" + index + "\",\"available\":10}\n")
                .collect(Collectors.joining("", "", "{\"key\":\"pallet/P\",\"location\":\"a\"}")));
    assertThat(Commands.runInterceptedImport(load, input, directory, createMarker))
        .contains("line 16001 was rejected");
    List<String> skus = List.of("S1000", "S6000", "S11000");
    for (String sku : skus) {
      runForJson(write + "receive_stock partition=rerun quantity=1 sku=" + sku, directory);
    }

    assertThat(runForError(load, input, directory)).contains("line 16001 was rejected");
    runForJson(write + "put_records partition=rerun records={\"moved_pallet/P\":null}", directory);
    runForJson(load, input, directory);

    for (String sku : skus) {
      JsonNode stock = runForJson("get rerun stock/%s --view latest --dir %s", sku, directory);
      assertThat(stock.at("/value/available").asInt()).as(sku).isEqualTo(11);
    }
    runForJson("get rerun pallet/P --view latest --dir %s", directory);
    assertThat(runForJson(load, input, directory).path("imported_count").asInt()).isZero();
  }

  @Test
  void rowThatBreaksARecordRuleLoadsNothing() throws Exception {
    Path input = createStockFile("negative.csv", 3_000, 5);
    Files.writeString(input, Files.readString(input).replace("S1500,5", "S1500,-3"));

    for (String option : List.of(" --dry-run", "")) {
      assertThat(runForError(IMPORT_STOCK + option, input, "checked", directory))
          .contains("line 1502: ", "available");
    }
    assertThat(runForJson("scan checked --view latest --dir %s", directory).path("records"))
        .isEmpty();
  }

  @Test
  void importReplacesAnExistingRecordOnlyWithOverwrite() throws Exception {
    String read = "get existing stock/S1500 --view latest --dir %s";
    Runnable receipt =
        () ->
            runForJson(
                "write receive_stock partition=existing sku=S1500 quantity=1 --wait 60s --dir %s",
                directory);
    runForJson(IMPORT_STOCK, createStockFile("existing.csv", 2_000, 5), "existing", directory);
    runForJson(IMPORT_STOCK, createStockFile("existing.csv", 2_001, 5), "existing", directory);
    Path longer = createStockFile("existing.csv", 3_000, 5);

    assertThat(
            Commands.runInterceptedImport(
                IMPORT_STOCK.replace("--partition %s", "--partition existing"),
                longer,
                directory,
                receipt))
        .contains("was rejected: existing/stock/S1500 exists", "--overwrite");
    Path longest = createStockFile("existing.csv", 4_000, 5);
    assertThat(runForError(IMPORT_STOCK, longest, "existing", directory))
        .contains("line 1502: existing/stock/S1500 exists");
    assertThat(runForError("get existing stock/S3999 --view latest --dir %s", directory))
        .contains("does not exist");
    assertThat(runForJson(read, directory).at("/value/available").asInt()).isEqualTo(6);
    runForJson(IMPORT_STOCK + " --overwrite", longest, "existing", directory);
    assertThat(runForJson(read, directory).at("/value/available").asInt()).isEqualTo(5);
  }

  @Test
  void correctedFileRepeatsNoCall() throws Exception {
    String load = "import %s --procedure reserve_stock --partition global --dir %s";
    String receive = "write receive_stock partition=global sku=%s quantity=9 --wait 60s --dir %s";
    String header = "sku,reservation_id,quantity\n";
    Path file = files.resolve("corrected.csv");
    runForJson(receive, "K1", directory);
    Files.writeString(file, header + "K1,k1,1\nK2,k2,1\nK1,k3,100\n");
    assertThat(runCommand(load, file, directory).output()).contains("2 were rejected");
    runForJson(receive, "K2", directory);

    Files.writeString(
        file, "sku,reservation_id,quantity,min_quantity\nK2,k2,1,\nK1,k1,1,\nK1,k3,2,1\n");
    for (String option : List.of(" --dry-run", "")) {
      assertThat(runForError(load + option, file, directory))
          .contains("line 3: ", "1 rows", "--run");
    }
    Files.writeString(file, header + "K2,k2,1\nK1,k3,2\n");
    assertThat(runForJson(load, file, directory).path("imported_count").asInt()).isEqualTo(2);
  }

  @Test
  void anotherAdminRepeatsNoCall() throws Exception {
    String load = "import %s --procedure receive_stock --partition global --dir %s";
    Path file = Files.writeString(files.resolve("shared.csv"), "sku,quantity\nshared,1\n");
    Path tokenFile = files.resolve("bob.token");
    runForJson(
        "admin issue-token bob --role admin --site hq --keys %s --output %s",
        directory.resolve("keys"), tokenFile);
    runForJson(load, file, directory);

    assertThat(runForError(load + " --token-file %s", file, directory, tokenFile))
        .contains("has made the calls of 1 rows");
  }

  @Test
  void resumedImportRepeatsNoCallOfALaterOne() throws Exception {
    String load = "import %s --procedure receive_stock --partition global --timeout 1s --dir %s";
    Path file = Files.writeString(files.resolve("whole.csv"), "sku,quantity\nhead,1\ntail,1\n");
    Path rest = Files.writeString(files.resolve("rest.csv"), "sku,quantity\ntail,1\n");
    Commands.runInterceptedImport(
        load,
        file,
        directory,
        () -> {
          throw new IllegalStateException("the link is down");
        });
    String loadDirectly = load.replace(" --timeout 1s", "");
    // A site cannot tell whether those calls have arrived.
    assertThat(runForError(loadDirectly.replace("--dir", "--site site-001 --dir"), rest, directory))
        .contains("an unfinished import by ");
    runForJson(loadDirectly, rest, directory);

    assertThat(runForError(loadDirectly, file, directory)).contains("on the lines 3.");
  }

  @Test
  void simultaneousImportsMakeACallOnce() throws Exception {
    String load = "import %s --procedure receive_stock --partition global --timeout 120s";
    Path first =
        Files.writeString(files.resolve("first.csv"), "sku,quantity\nbefore,1\nboth,1\nown,1\n");
    Path second = Files.writeString(files.resolve("second.csv"), "sku,quantity\nboth,1\n");
    URI nodeUrl =
        URI.create(runForJson("cluster status --dir %s", directory).at("/nodes/0/url").asText());
    Commands.Result result;
    try (InterceptingProxy proxy =
        new InterceptingProxy(nodeUrl, () -> runForJson(load + " --dir %s", second, directory))) {
      result =
          runCommand(
              load + " --url %s --token-file %s",
              first,
              proxy.getUrl(),
              directory.resolve("admin.token"));
    }

    String get = "get global stock/%s --view latest --dir %s";
    assertThat(runForJson(get, "both", directory).at("/value/available").asInt()).isOne();
    assertThat(result.errors()).contains("has cancelled the call on line 2");
    assertThat(runForError(load + " --dir %s", first, directory)).contains("on the lines 3.");
    Files.writeString(first, "sku,quantity\nbefore,1\nown,1\n");
    runForJson(load + " --dir %s", first, directory);
    for (String sku : List.of("before", "both", "own")) {
      assertThat(runForJson(get, sku, directory).at("/value/available").asInt()).as(sku).isOne();
    }
  }

  @Test
  void cancelledImportRunsAgainIfTheOtherMadeNoCall() throws Exception {
    String load = "import %s --procedure receive_stock --partition global --timeout 1s --dir %s";
    Path first = Files.writeString(files.resolve("one.csv"), "sku,quantity\ntwice,1\n");
    Path second = Files.writeString(files.resolve("two.csv"), "sku,quantity\ntwice,1\nextra,1\n");
    Commands.runInterceptedImport(
        load,
        first,
        directory,
        () -> {
          throw new IllegalStateException("the link is down");
        });
    URI nodeUrl =
        URI.create(runForJson("cluster status --dir %s", directory).at("/nodes/0/url").asText());
    // The cancellation takes two batches, and the third has the second file's calls.
    String loadDirectly = load.replace(" --timeout 1s", "");
    try (InterceptingProxy proxy =
        new InterceptingProxy(nodeUrl, 2, () -> runForJson(loadDirectly, first, directory))) {
      assertThat(
              runForError(
                  load.replace("1s --dir %s", "120s --url %s --token-file %s"),
                  second,
                  proxy.getUrl(),
                  directory.resolve("admin.token")))
          .contains("has cancelled the call on line 2");
    }

    assertThat(
            runForJson("get global stock/twice --view latest --dir %s", directory)
                .at("/value/available")
                .asInt())
        .isOne();
  }

  @Test
  void rerunOnTheSameMachineKeepsAReservation() throws Exception {
    assertThat(rerunInterruptedCount("same-machine", /* keepsStateDirectory= */ true)).isEqualTo(2);
  }

  @Test
  void rerunOnAnotherMachineKeepsAReservation() throws Exception {
    assertThat(rerunInterruptedCount("other-machine", /* keepsStateDirectory= */ false))
        .isEqualTo(2);
  }

  /**
   * A cut site acknowledges an import that raises the stock from 10 to 12. Headquarters then
   * reserves 10 and gets the rerun, which it refuses without the saved observations. The import is
   * then run at the site. Returns the available quantity.
   */
  private static int rerunInterruptedCount(String sku, boolean keepsStateDirectory)
      throws Exception {
    String load = IMPORT_STOCK.replace("--dir", "--overwrite --timeout 120s --dir");
    String write = "write %s partition=region-01 sku=%s quantity=10 --wait 60s --dir %s";
    Path file = Files.writeString(files.resolve(sku + ".csv"), "sku,available\n" + sku + ",12\n");
    Path stateDirectory = files.resolve(sku);
    File observations = stateDirectory.resolve("oxbow/observations").toFile();
    runForJson(write, "receive_stock", sku, directory);
    String get = "get region-01 stock/%s --view latest --dir %s";
    try (LocalCluster cluster = LocalCluster.attach(directory)) {
      String nodeName = "site-001-a";
      waitUntil(
          nodeName + " has the stock",
          () ->
              runCommand("get region-01 stock/%s --node %s --dir %s", sku, nodeName, directory)
                      .exitCode()
                  == 0);
      try (InterceptingProxy proxy =
          new InterceptingProxy(
              cluster.getNodes(nodeName).getFirst().url(), () -> cluster.cut("site-001"))) {
        ProcessBuilder firstRun =
            Commands.createProcess(
                    files,
                    load.replace("--dir %s", "--url %s --token-file %s"),
                    file,
                    "region-01",
                    proxy.getUrl(),
                    directory.resolve("admin.token"))
                .redirectOutput(files.resolve(sku + ".log").toFile());
        firstRun.environment().put("XDG_STATE_HOME", stateDirectory.toString());
        Process process = firstRun.start();
        try {
          waitUntil(
              "the import has saved its observations",
              () -> {
                String[] names = observations.list((_, name) -> !name.endsWith(".tmp"));
                return names != null && names.length > 0;
              });
        } finally {
          process.destroyForcibly().waitFor();
        }
        runForJson(write + " reservation_id=%s", "reserve_stock", sku, directory, sku);

        ProcessBuilder rerun = Commands.createProcess(files, load, file, "region-01", directory);
        rerun
            .environment()
            .put(
                "XDG_STATE_HOME",
                (keepsStateDirectory ? stateDirectory : files.resolve("empty-state")).toString());
        Commands.Result result = Commands.runProcess(rerun);
        if (keepsStateDirectory) {
          assertThat(result.exitCode()).as("%s", result).isZero();
        } else {
          assertThat(result.output()).contains("Resume it at site-001");
        }
      } finally {
        cluster.heal("site-001");
      }
      waitUntil(
          "site-001 is connected",
          () ->
              runCommand(
                          "get region-01 stock/%s --view latest --site site-001 --dir %s",
                          sku, directory)
                      .exitCode()
                  == 0);
      runForJson(load + " --site site-001", file, "region-01", directory);
      if (!keepsStateDirectory) {
        String list = "exceptions list --site site-001 --dir %s";
        JsonNode exception = runForJson(list, directory).at("/exceptions/0");
        assertThat(exception.path("code").asText()).isEqualTo("concurrent_count");
        runForJson(
            "exceptions clear %s --site site-001 --dir %s", exception.path("csn"), directory);
        waitUntil(
            "the exception is cleared",
            () -> runForJson(list, directory).path("exceptions").isEmpty());
      }
    }
    return runForJson(get, sku, directory).at("/value/available").asInt();
  }

  @Test
  void callThatNeverArrivedMayBeImportedAgain() throws Exception {
    String load = "import %s --procedure receive_stock --partition global --timeout 1s --dir %s";
    Path file = Files.writeString(files.resolve("unsent.csv"), "sku,quantity\nunsent,1\n");
    Commands.runInterceptedImport(
        load,
        file,
        directory,
        () -> {
          throw new IllegalStateException("the link is down");
        });

    Files.writeString(file, "sku,quantity\nunsent,1\nunsent,2\n");

    assertThat(
            runForJson(load.replace(" --timeout 1s", ""), file, directory)
                .path("imported_count")
                .asInt())
        .isEqualTo(2);
  }

  @Test
  void ruleThatRelatesRowsOfDifferentChunksLoadsNothing() throws Exception {
    String rule =
        """
        {"name": "serial_rule", "rule": {"prefix": "device/", "procedures": []},
         "parameters": {"partition": "partition", "key": "string"},
         "let": {"serial_key": "'serial/' + read(partition, key).serial"},
         "check": "read(partition, serial_key) == null",
         "update": [{"put": {"partition": "partition", "key": "serial_key", "value": {"device": "key"}}}],
         "merge": [{"reject": {"code": "duplicate_serial", "details": {"key": "key"}}}]}
        """;
    runForJson(
        "procedure register %s --dir %s",
        Files.writeString(files.resolve("serial.json"), rule), directory);
    Path input =
        Files.writeString(
            files.resolve("devices.csv"),
            IntStream.range(0, 3_000)
                .mapToObj(index -> "D" + index + ",N" + (index == 2_500 ? 10 : index))
                .collect(Collectors.joining("\n", "id,serial\n", "")));

    assertThat(
            runForError(
                "import %s --partition checked --key device/{id} --dir %s", input, directory))
        .contains("line 2502: ");
    assertThat(runForJson("scan checked --view latest --dir %s", directory).path("records"))
        .isEmpty();
  }

  @Test
  void importAtASiteIsCheckedWithThatSitesRights() throws Exception {
    Path input =
        Files.writeString(
            files.resolve("rights.csv"), "partition,sku,quantity\nsite-001,R1,5\nrefused,R2,6");
    assertThat(
            runForError(
                "import %s --procedure receive_stock --site site-001 --dir %s", input, directory))
        .contains("rights.csv line 3: ");
    assertThat(runForError("get site-001 stock/R1 --site site-001 --dir %s", directory))
        .contains("does not exist");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"log", "scan _system", "watch global --updates 1 --json", "index list --json"})
  void commandFailsIfItsOutputIsLost(String command) throws Exception {
    Process process =
        Commands.createProcess(files, command + " --dir %s", directory)
            .redirectErrorStream(false)
            .redirectOutput(new File("/dev/full"))
            .start();
    assertThat(process.errorReader().readAllAsString()).contains("standard output did not take");
    assertThat(process.waitFor()).isOne();
  }

  @Test
  void refusedFileLoadsNothing() throws Exception {
    Path input = createStockFile("refused.csv", 5000, 1);
    Files.writeString(input, Files.readString(input) + "\nLAST,many");
    assertThat(runForError(IMPORT_STOCK, input, "refused", directory))
        .contains("line 5002", "\"many\"");
    assertThat(runForJson("scan refused --view latest --dir %s", directory).path("records"))
        .isEmpty();
  }

  @Test
  void emptyExportNeedsAPartitionThatExists() {
    Path file = files.resolve("empty.jsonl");
    assertThat(runForError("export regoin-01 --output %s --dir %s", file, directory))
        .contains("there is no partition regoin-01");
    assertThat(file).doesNotExist();

    runForJson("export region-01 --prefix absent/ --output %s --dir %s", file, directory);
    assertThat(file).isEmptyFile();
  }

  /** Each write changes a record on the first page and one on the last. */
  @Test
  void exportIsConsistentUnderWrites() throws Exception {
    runForJson(IMPORT_STOCK, createStockFile("busy.csv", 30_000, 1_000_000), "busy", directory);
    AtomicBoolean stopping = new AtomicBoolean();
    try (LocalCluster cluster = LocalCluster.attach(directory)) {
      OxbowClient client = cluster.createAdminClient();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                List<Freight.OrderLine> lines =
                    List.of(
                        new Freight.OrderLine(null, "S0", 1),
                        new Freight.OrderLine(null, "S9999", 1));
                for (int index = 0; !stopping.get(); index++) {
                  client.sendWrite(
                      new Freight("busy").reserveOrder("r" + index, lines), Duration.ZERO);
                }
              });
      waitUntil(
          "writes commit",
          () -> client.getRecord("busy", "reservation/r9", View.LATEST).isPresent());
      Path exported = files.resolve("busy-export.csv");
      try {
        runForJson("export busy --fields available --output %s --dir %s", exported, directory);
      } finally {
        stopping.set(true);
      }
      writer.join();
      List<String> rows = Files.readAllLines(exported);
      long available =
          1_000_000 - rows.stream().filter(row -> row.contains(",reservation/")).count();
      assertThat(rows.stream().filter(row -> row.matches("busy,stock/S(0|9999),.*")))
          .map(row -> row.substring(0, row.lastIndexOf(',')))
          .containsExactly("busy,stock/S0," + available, "busy,stock/S9999," + available);
    }
  }

  private static String removeCopySpecificFields(Path export) throws Exception {
    return Files.readString(export)
        .replace("\"addition_count\":1,", "")
        .replaceAll("\"(partition|exported_version|count_id|count_time_ms)\":[^,}]*", "");
  }

  private static void startDetachedCluster(String options) {
    runForJson(
        "cluster start --dir %s --jvm-option hq=%s --jvm-option sites=%s " + options,
        directory,
        TestClusters.QUICK_START_OPTION,
        TestClusters.QUICK_START_OPTION);
  }

  private static Path createStockFile(String name, int recordCount, int available)
      throws Exception {
    return Files.writeString(
        files.resolve(name),
        IntStream.range(0, recordCount)
            .mapToObj(index -> "S" + index + "," + available)
            .collect(Collectors.joining("\n", "sku,available\n", "")));
  }
}
