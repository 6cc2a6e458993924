package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.FIRST_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SECOND_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.THIRD_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.createCall;
import static io.oxbow.systemtests.conformance.ClientFixture.createPut;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.WriteReply;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.engine.write.Role;
import io.oxbow.fleet.Polling;
import io.oxbow.systemtests.Commands;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each scenario takes all clients through the same faults together, since faults are slow. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientConformanceTest extends ClientScenarios {
  @TempDir private static Path directory;

  @Nested
  class Devices extends DeviceScenarios {}

  @Nested
  class Copies extends CopyScenarios {}

  @Nested
  class Shifts extends ShiftScenarios {}

  @Nested
  class Tokens extends TokenScenarios {}

  @Nested
  class Networks extends NetworkScenarios {}

  @BeforeAll
  static void startFixture() throws IOException {
    // Short-lived nodes gain nothing from the optimizing compiler, which competes for the cores.
    fixture = new ClientFixture(directory, List.of("-XX:TieredStopAtLevel=1"));
    cluster = fixture.cluster;
  }

  @AfterAll
  static void stopFixture() {
    fixture.close();
  }

  @AfterEach
  void endFaults() {
    fixture.endFaults();
  }

  @Test
  void failsOverFromKilledNode() {
    checkFailover(() -> cluster.kill(FIRST_NODE));
  }

  @Test
  void failsOverFromPausedNode() {
    checkFailover(() -> cluster.pause(FIRST_NODE));
  }

  @Test
  void neverReadsFromNodeThatLacksItsWrite() {
    cluster.cut(SECOND_NODE);
    runForEachClient(
        (driver, name) -> {
          openSession(driver, FIRST_NODE, name);
          acknowledgeWrite(driver, createReceipt(name, 5));
          driver.runCommand("drain");
          // The outbox is empty, so only the saved session token knows of the write.
          List<ClusterNode> staleFirst =
              List.of(
                  cluster.getNodes(SECOND_NODE).getFirst(),
                  cluster.getNodes(THIRD_NODE).getFirst());
          driver.runCommand(
              ClientDriver.createOpenCommand(
                  staleFirst, cluster.issueToken("scanner", SITE), name, TIMEOUT));
          assertThat(readAvailable(driver, name, "tentative")).isEqualTo(5);
          openSession(driver, SECOND_NODE, name + "-without-token");
          assertThat(readAvailable(driver, name, "tentative")).as("the node is stale").isZero();
        });
  }

  @Test
  void resumesPendingOutboxAfterCrash() {
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          driver.runCommand(
              createWriteCommand("write", Collections.nCopies(1100, createReceipt(name, 1))));
        });
    cluster.pause(SITE);
    runForEachClient(
        (driver, name) -> {
          driver.runCommand(createWriteCommand("submit", List.of(createReceipt(name, 1))));
          driver.restartProcess();
        });
    runForEachClient((driver, name) -> assertThat(openSession(driver, SITE, name)).isEqualTo(1101));
    fixture.endFaults();
    runForEachClient(
        (driver, name) -> {
          assertThat(drainEvents(driver)).isEqualTo(formatCommitEvents(1101));
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(1101);
          assertThat(acknowledgeWrite(driver, createReceipt(name, 1)).path("sequence").asLong())
              .isEqualTo(1102);
        });
  }

  @Test
  void resendsWriteOfWipedLoneNode() {
    // Without hedging, no other node gets a copy.
    runForEachClient(
        (driver, name) -> driver.runCommand(fixture.createOpenCommand(SITE, name, TIMEOUT)));
    cluster.cut(FIRST_NODE);
    runForEachClient(
        (driver, name) ->
            assertThat(acknowledgeWrite(driver, createReceipt(name, 1)).path("durability").asText())
                .isEqualTo("single_disk"));
    cluster.wipe(FIRST_NODE);
    runForEachClient(
        (driver, name) -> {
          assertThat(drainEvents(driver)).isEqualTo(formatCommitEvents(1));
          assertThat(readAvailable(driver, name, "tentative")).isEqualTo(1);
        });
  }

  @Test
  void refusedWritesDoNotBlockLaterOnes() {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          List<?> calls =
              List.of(
                  createReceipt(name, 0),
                  Map.of(
                      "procedure",
                      "receive_stock",
                      "args",
                      createReceipt(name, 10).get("args"),
                      "requires",
                      List.of(1)),
                  createCall(
                      "receive_stock",
                      Map.of("partition", "site-002", "sku", name, "quantity", 100)),
                  createCall("missing_procedure", Map.of()),
                  createReceipt("x".repeat(5 << 20), 1),
                  createReceipt(name, 1));
          driver.runCommand(createWriteCommand("submit", calls));
          assertThat(drainEvents(driver))
              .containsExactlyInAnyOrder(
                  "1 invalid",
                  "2 dependency_rejected",
                  "3 forbidden",
                  "4 unknown_procedure",
                  "5 too_large",
                  "6 committed");
          assertThat(
                  driver.runFailingCommand(
                      createWriteCommand("write", List.of(createReceipt(name, -1)))))
              .isEqualTo("invalid");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(1);
        });
  }

  @Test
  void reportsChangedPredictionAndVerdictAfterOutage() {
    runForEachClient((driver, name) -> openSession(driver, FIRST_NODE, name));
    cluster.cut(SITE);
    // A link that outlasted the cut would deliver the first node's writes before the competitor's.
    fixture.waitUntilDisconnected();
    cluster.cut(FIRST_NODE);
    OxbowClient competitor =
        new OxbowClient(
            cluster
                .createClientOptions(SECOND_NODE, cluster.issueToken("competitor", SITE))
                .setRequestTimeout(TIMEOUT));
    runForEachClient(
        (driver, name) -> {
          ProcedureCall creation = new Freight(SITE).createPallet(name, "yard");
          assertThat(competitor.sendWrite(creation, Duration.ZERO).outcome())
              .isEqualTo(WriteReply.Outcome.APPLIED);
          // Advances the lone node's Lamport clock, so that the competitor is ordered first.
          for (int index = 0; index < 10; index++) {
            acknowledgeWrite(driver, createReceipt(name, 1));
          }
          Map<String, ?> arguments =
              Map.of("partition", SITE, "pallet_id", name, "location", "dock");
          assertThat(
                  acknowledgeWrite(driver, createCall("create_pallet", arguments))
                      .path("outcome")
                      .asText())
              .isEqualTo("applied");
        });
    cluster.heal(FIRST_NODE);
    runForEachClient(
        (driver, _) -> {
          Polling.waitUntil(TIMEOUT, () -> !driver.runCommand("events").isEmpty());
          assertThat(driver.runCommand("events")).hasToString("[\"11 predicted conflict\"]");
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, _) -> {
          List<String> events = drainEvents(driver);
          assertThat(events.subList(1, events.size() - 1)).isEqualTo(formatCommitEvents(10));
          assertThat(events.getLast()).startsWith("11 rejected after {\"pallet_id\":");
        });
  }

  @Test
  void preservesIntegersAndKeys() {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          List<Long> integers = List.of(Long.MIN_VALUE, (1L << 53) + 1, Long.MAX_VALUE);
          for (String key : List.of("..", name + "/../a b?ü%2F+#")) {
            acknowledgeWrite(driver, createPut(key, Map.of("integers", integers, "text", name)));
            JsonNode value =
                driver.runCommand(createReadCommand("read", SITE, key, "tentative")).path("value");
            assertThat(value.path("integers").valueStream().map(JsonNode::numberValue))
                .isEqualTo(integers);
            assertThat(value.path("text").asText()).isEqualTo(name);
          }
        });
  }

  @Test
  void scansAcrossPages() {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          List<String> keys =
              IntStream.range(1000, 2100).mapToObj(index -> name + "+&" + index).toList();
          driver.runCommand(
              createWriteCommand(
                  "write", keys.stream().map(key -> createPut(key, Map.of())).toList()));
          JsonNode records =
              driver.runCommand(createReadCommand("scan", SITE, name + "+&", "committed"));
          assertThat(records.findValuesAsText("key")).isEqualTo(keys);
        });
  }

  /** For browsers, {@link #examplePageWorksThroughOutage} checks this with a second tab. */
  @Test
  void sessionHasOneOwner() {
    runForEachClient(
        (driver, name) -> {
          if (driver.getRuntime() != ClientRuntime.CHROMIUM) {
            openSession(driver, SITE, name);
            try (ClientDriver second =
                new ClientDriver(driver.getRuntime(), driver.getDirectory())) {
              assertThat(second.runFailingCommand(fixture.createOpenCommand(SITE, name, TIMEOUT)))
                  .containsPattern("(?i)in ?use");
              driver.runCommand("close");
              assertThat(openSession(second, SITE, name)).isZero();
            }
          }
        });
  }

  @Test
  void examplePageWorksThroughOutage() throws Exception {
    runBrowserCheck("check-example.js");
  }

  @Test
  void examplePageWorksOfflineAndThroughAChangeOfShift() throws Exception {
    ProcedureCall receipt = new Freight("region-01").receiveStock("offline-A100", 8);
    waitUntilSiteHas(cluster.createAdminClient().sendWrite(receipt, Duration.ofMinutes(1)).csn());
    runShiftCheck("check-offline-example.js");
  }

  @Test
  void examplePageSeparatesWorkersAndTabs() throws Exception {
    runShiftCheck("check-shared-device.js");
  }

  @Test
  void browserSessionsShareConnectionsAndReopenTheirDatabase() throws Exception {
    runBrowserCheck("check-browser.js");
  }

  @Test
  void browserCopyLeavesSpaceForTheOutboxAndIsErased() throws Exception {
    runBrowserCheck("check-browser-storage.js");
  }

  @Test
  void typeScriptCallsWorkThroughAnOutageWithConflicts() throws Exception {
    Commands.runForJson("index register --freight --dir %s", cluster.getDirectory());
    DashboardChecks.runScript("check-warehouse.js", cluster);
  }

  @Test
  void pageChangesOnlyTheExceptionsThatItShowed() throws Exception {
    DashboardChecks.runScript("check-exception-actions.js", cluster);
  }

  @Test
  void pageFindsAMovedPalletAndItsHistory() throws Exception {
    Path clusterDirectory = cluster.getDirectory();
    Commands.runForJson(
        "admin issue-token site-supervisor --role supervisor --site site-002 --keys %s --output %s",
        clusterDirectory.resolve("keys"), clusterDirectory.resolve("site-supervisor.token"));
    Files.writeString(clusterDirectory.resolve("ana.token"), cluster.issueToken("ana", "site-001"));
    Files.writeString(clusterDirectory.resolve("ben.token"), cluster.issueToken("ben", "site-002"));
    DashboardChecks.runScript("check-record-search.js", cluster);
  }

  @Test
  void fleetViewShowsEachFault() throws Exception {
    try {
      DashboardChecks.runScript("check-fleet-view.js", cluster);
    } finally {
      cluster.resume("hq");
      for (ClusterNode member : cluster.getNodes("hq")) {
        cluster.heal(member.name());
        if (!cluster.getProcessIds().containsKey(member.name())) {
          cluster.restart(member.name());
        }
      }
      cluster.clearLinkFaults(ClientFixture.OTHER_SITE);
    }
  }

  private static void runShiftCheck(String script) throws Exception {
    runBrowserCheck(
        script,
        String.join(
            "\n",
            cluster.issueToken("ana", SITE),
            cluster.issueToken("bo", SITE),
            cluster.getAdminToken(),
            cluster.getNodes("hq").getFirst().url().toString(),
            cluster
                .getKeys()
                .issueTokens(List.of("ana"), Role.SCANNER, List.of(SITE), Duration.ofMillis(1))
                .getFirst()
                .bearerToken(),
            cluster.issueToken("ana", ClientFixture.OTHER_SITE)));
  }

  private static void runBrowserCheck(String script) throws Exception {
    runBrowserCheck(script, cluster.issueToken("scanner", SITE));
  }

  private static void runBrowserCheck(String script, String inputText) throws Exception {
    assumeTrue(ClientRuntime.findChromium().isPresent(), "Chromium is not installed");
    cluster.cut(SITE);
    Path checkDirectory = Files.createDirectory(directory.resolve(script));
    Path errorFile = checkDirectory.resolve("errors.log");
    String urls =
        cluster.getNodes(SITE).stream()
            .map(node -> node.url().toString())
            .collect(Collectors.joining(","));
    Process process =
        ClientRuntime.createScriptProcess(script, checkDirectory.toString(), urls)
            .redirectError(errorFile.toFile())
            .start();
    try {
      try (Writer input = process.outputWriter()) {
        input.write(inputText);
      }
      if ("heal".equals(process.inputReader().readLine())) {
        cluster.heal(SITE);
      }
      assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
    } finally {
      ClientDriver.killProcessTree(process);
    }
  }

  private void checkFailover(Runnable fault) {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          acknowledgeWrite(driver, createReceipt(name, 1));
        });
    fault.run();
    runForEachClient(
        (driver, name) -> {
          acknowledgeWrite(driver, createReceipt(name, 2));
          assertThat(readAvailable(driver, name, "tentative")).isEqualTo(3);
          assertThat(drainEvents(driver)).isEqualTo(formatCommitEvents(2));
        });
    // A resumed node may now accept the attempts that it had received.
    fixture.endFaults();
    runForEachClient(
        (driver, name) -> assertThat(readAvailable(driver, name, "latest")).isEqualTo(3));
  }
}
