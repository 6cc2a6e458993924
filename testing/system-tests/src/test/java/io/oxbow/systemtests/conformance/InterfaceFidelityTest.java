package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static io.oxbow.systemtests.conformance.ClientDriver.DEFAULT_FAILOVER_TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a user enters or clicks through any interface is exactly what the cluster stores. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InterfaceFidelityTest {
  private static final long SEED = 20270108;
  private static final int EXCEPTION_COUNT = 3_000;

  @TempDir private static Path directory;
  private static Path clusterDirectory;
  private static ClientFixture fixture;

  @BeforeAll
  static void startFixture() throws IOException {
    // The large writes here are compressed, which must not need a temporary directory.
    // zstd-jni would create a missing one, so this one is below a regular file.
    Path unusable = Files.createFile(directory.resolve("file")).resolve("temporary");
    fixture =
        new ClientFixture(
            directory, List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + unusable));
    clusterDirectory = directory.resolve("cluster");
  }

  @AfterAll
  static void stopFixture() {
    fixture.close();
  }

  @AfterEach
  void endFaults() {
    fixture.endFaults();
  }

  /** Each interface writes what the previous one read. */
  @Test
  void numbersSurviveEveryPathUnchanged() throws Exception {
    String expected = "{\"numbers\":[" + String.join(",", generateNumbers()) + "]}";
    runForJson(
        "write put_record partition=%s key=number/cli value=%s --wait 60s --dir %s",
        SITE, expected, clusterDirectory);
    JsonNode value =
        runForJson("get %s number/cli --view latest --dir %s", SITE, clusterDirectory)
            .path("value");
    assertThat(value).as("write, get").hasToString(expected);
    runForJson("get %s number/cli --view latest --site %s --dir %s", SITE, SITE, clusterDirectory);

    for (ClientDriver driver : fixture.drivers) {
      value = copyThroughOutbox(driver, value);
      assertThat(value).as("%s", driver.getRuntime()).hasToString(expected);
    }

    for (String format : List.of("csv", "jsonl")) {
      Path file = directory.resolve("numbers." + format);
      String partition = format.equals("csv") ? "global" : "region-01";
      runForJson("export %s --prefix number/ --output %s --dir %s", SITE, file, clusterDirectory);
      runForJson("import %s --partition %s --dir %s", file, partition, clusterDirectory);
      assertThat(fetchBody("/v1/records/" + partition + "/number/cli?view=latest"))
          .as(format)
          .contains(expected);
    }
  }

  @Test
  void supervisorClearsUpAfterAnOutage() throws Exception {
    assumeTrue(ClientRuntime.findChromium().isPresent(), "Chromium is not installed");
    createExceptions();
    fixture.cluster.cut(SITE);
    URI commitUrl = fixture.cluster.getNodes("hq").getFirst().url();
    Process process =
        ClientRuntime.createScriptProcess(
                "check-dashboard.js",
                directory.toString(),
                getSiteUrl().toString(),
                commitUrl.toString())
            .redirectErrorStream(true)
            .start();
    try {
      try (Writer input = process.outputWriter()) {
        input.write(fixture.cluster.getAdminToken());
      }
      String output = process.inputReader().readAllAsString();
      assertThat(process.waitFor()).as(output).isZero();
    } finally {
      ClientDriver.killProcessTree(process);
    }
    fixture.endFaults();
    waitUntil(
        "both lists have all resolutions",
        () -> countOpenExceptions("--site " + SITE) == 18 && countOpenExceptions("--fleet") == 18);
    checkRetryAndBulkCommands();
  }

  private static void checkRetryAndBulkCommands() {
    String options = " --site " + SITE + " --dir %s";
    JsonNode page = runForJson("exceptions list --limit 1" + options, clusterDirectory);
    assertThat(page.path("has_more").asBoolean()).isTrue();
    assertThat(page.at("/exceptions/0/explanation/goods/0").asText()).isEqualTo("pallet P1");
    long csn = page.path("next").asLong();
    runForJson(
        "write put_records partition=global records={\"pallet/P1\":null} --wait 60s" + options,
        clusterDirectory);

    assertThat(
            runForJson("exceptions retry %s" + options, csn, clusterDirectory)
                .path("outcome")
                .asText())
        .isEqualTo("applied");
    assertThat(runForError("exceptions retry %s" + options, csn, clusterDirectory))
        .contains("already resolved");
    String resolvedDigest =
        runForJson("exceptions groups --state resolved" + options, clusterDirectory)
            .path("digest")
            .asText();
    assertThat(
            runForJson(
                    "exceptions reopen --all --digest " + resolvedDigest + options,
                    clusterDirectory)
                .path("count")
                .asInt())
        .as("all resolved entries but the retried one")
        .isEqualTo(2_982);
    String openDigest =
        runForJson("exceptions groups" + options, clusterDirectory).path("digest").asText();
    assertThat(
            runForJson(
                    "exceptions resolve --all --note done --digest " + openDigest + options,
                    clusterDirectory)
                .path("count")
                .asInt())
        .isEqualTo(EXCEPTION_COUNT - 1);
  }

  /**
   * Sends the write before and after a crash, so that the outbox's copy must have the same hash.
   */
  private static JsonNode copyThroughOutbox(ClientDriver driver, JsonNode value) {
    String key = "number/" + driver.getRuntime();
    Map<String, ?> open =
        fixture.createOpenCommand(SITE, driver.getRuntime().name(), DEFAULT_FAILOVER_TIMEOUT);
    Map<String, ?> put = ClientFixture.createPut(key, Map.of("numbers", value.path("numbers")));
    driver.runCommand(open);
    fixture.cluster.pause(SITE);
    driver.runCommand(ClientDriver.createWriteCommand("submit", List.of(put)));
    driver.restartProcess();
    fixture.endFaults();
    driver.runCommand(open);
    assertThat(driver.runCommand("drain").toString()).contains("1 committed");
    return driver
        .runCommand(ClientDriver.createReadCommand("read", SITE, key, "latest"))
        .path("value");
  }

  private static List<String> generateNumbers() {
    List<String> numbers =
        new ArrayList<>(
            List.of(
                "12345678901234567.89",
                "510",
                "20.00",
                "-0.0",
                "5e0",
                "1E+400",
                "0.0000001",
                "9007199254740993",
                "-9223372036854775808",
                "9223372036854775807"));
    Random random = new Random(SEED);
    for (int index = 0; index < 500; index++) {
      String fraction =
          "."
              + "0".repeat(random.nextInt(8))
              + random.nextInt(1000)
              + "0".repeat(random.nextInt(3));
      String exponent = List.of("e", "E+", "e-").get(random.nextInt(3)) + random.nextInt(500);
      numbers.add(
          (random.nextLong() >> random.nextInt(64))
              + (random.nextBoolean() ? fraction : "")
              + (random.nextInt(4) == 0 ? exponent : ""));
    }
    return numbers;
  }

  /** Some pallets lose to headquarters, and each of the other writes requires its predecessor. */
  private static void createExceptions() {
    OxbowClient site =
        new OxbowClient(new ClientOptions(List.of(getSiteUrl()), fixture.cluster.getAdminToken()));
    site.sendWrite(ProcedureCall.of("noop", Map.of()), Duration.ofMinutes(1));
    fixture.cluster.cut(SITE);
    List<ProcedureCall> creations =
        IntStream.range(0, 22)
            .mapToObj(index -> new Freight("global").createPallet("P" + index, "yard"))
            .toList();
    Map<String, ?> label =
        Map.of("partition", SITE, "key", "label", "value", Map.of("barcode", 376104250021234569L));
    List<ProcedureCall> calls = new ArrayList<>(creations.subList(0, 1));
    while (calls.size() <= EXCEPTION_COUNT - creations.size()) {
      calls.add(ProcedureCall.of("put_record", label).withDependency(calls.size()));
    }
    calls.addAll(creations.subList(1, creations.size()));
    sendCalls(site, "exceptions", calls);
    sendCalls(fixture.cluster.createAdminClient(), "winners", creations);
    fixture.endFaults();
    waitUntil(
        "the exceptions are listed",
        () -> countOpenExceptions("--site " + SITE) == EXCEPTION_COUNT);
  }

  private static void sendCalls(OxbowClient client, String session, List<ProcedureCall> calls) {
    IntStream.range(0, calls.size())
        .mapToObj(index -> calls.get(index).toBody(session, index + 1L, 0))
        .gather(Gatherers.windowFixed(1000))
        .forEach(batch -> client.sendBatch(batch, Duration.ZERO));
  }

  private static int countOpenExceptions(String listOption) {
    return runForJson("exceptions groups --limit 1 --dir %s " + listOption, clusterDirectory)
        .path("open_count")
        .asInt();
  }

  private static String fetchBody(String path) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(getSiteUrl().resolve(path))
              .header("Authorization", "Bearer " + fixture.cluster.getAdminToken())
              .build();
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static URI getSiteUrl() {
    return fixture.cluster.getNodes(SITE).getFirst().url();
  }
}
