package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.DEFAULT_FAILOVER_TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.OTHER_SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.createCall;
import static io.oxbow.systemtests.conformance.ClientFixture.createPut;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ApiJson;
import io.oxbow.client.ExceptionFilter;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.engine.write.Role;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Outboxes that are restored, reset, shared between principals and carried to another site. */
abstract class DeviceScenarios extends ClientScenarios {
  private static final String REGION = "region-01";

  @Test
  void restoredOutboxLosesNoWrite() {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          commitWrite(driver, createReceipt(name, 1));
          String copy = exportOutbox(driver, name);
          openSession(driver, SITE, name);
          commitWrite(driver, createReceipt(name, 1));
          importOutbox(driver, name, copy);
          openSession(driver, SITE, name);
          assertThat(commitWrite(driver, createReceipt(name, 1))).containsExactly("2 committed");
          assertThat(driver.runCommand("look-up").path("status").asText()).isEqualTo("committed");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(3);
        });
  }

  @Test
  void clonesAndNamesakesAtCutSiteLoseAndRepeatNoWrite() {
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          acknowledgeWrite(driver, createReceipt(name, 1));
          String copy = exportOutbox(driver, name);
          Map<String, Object> dependent = new HashMap<>(createReceipt(name, 1));
          dependent.put("requires", List.of(1));
          for (int cloneIndex = 0; cloneIndex < 2; cloneIndex++) {
            importOutbox(driver, name, copy);
            openSession(driver, SITE, name);
            acknowledgeWrite(driver, dependent);
          }
          deleteOutbox(driver, name);
          openSession(driver, SITE, name);
          acknowledgeWrite(driver, createReceipt(name, 1));
        });
    healAndCheckStock(4);
  }

  @Test
  void outboxSendsEachWriteAsItsOwnPrincipal() {
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          openSessionAs(driver, "ana", name);
          acknowledgeWrite(driver, createReceipt(name, 5));
          assertThat(openSessionAs(driver, "bo", name)).isZero();
          acknowledgeWrite(driver, createReceipt(name, 1));
          assertThat(runListCommand(driver, "list"))
              .containsExactlyInAnyOrder("ana 1 pending", "bo 1 pending");
        });
    healAndCheckStock(6);
    runForEachClient(
        (driver, name) -> {
          assertThat(runListCommand(driver, "list")).containsExactly("ana 1 pending");
          driver.runCommand(
              Map.of("command", "set-token", "token", cluster.issueToken("ana", SITE)));
          assertThat(commitWrite(driver, createReceipt(name, 1)))
              .containsExactly("1 committed", "1 committed", "2 committed");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(7);
        });
  }

  @Test
  void writesThatAnotherSiteForbidsStayPendingAndBlockNoNewOnes() {
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          carryWritesToOtherSite(driver, name, Collections.nCopies(3, createReceipt(name, 1)));
          driver.runCommand(
              createWriteCommand("commit", List.of(createReceipt(OTHER_SITE, name, 1))));
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, name) -> {
          assertThat(drainEvents(driver))
              .containsExactly("4 committed", "1 committed", "2 committed", "3 committed");
          openSession(driver, SITE, name);
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(3);
        });
  }

  @Test
  void abandonedWriteStillCommitsThroughItsSite() {
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          carryWritesToOtherSite(
              driver, name, List.of(createReceipt(name, 5), createReceipt(REGION, name, 1)));
          driver.runCommand(Map.of("command", "abandon", "sequence", 1));
          assertThat(drainEvents(driver)).containsExactly("1 unknown", "2 committed");
          openSession(driver, SITE, name);
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, name) -> {
          commitWrite(driver, createReceipt(name, 1));
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(6);
          assertThat(readAvailable(driver, REGION, name, "latest")).isEqualTo(1);
        });
  }

  @Test
  void queuedConflictsAndCallsCarriedToASiteWithoutTheRightAreListed() {
    runForEachClient(
        (driver, name) -> {
          // The first two rounds of attempts fail, so that the calls have waited.
          AtomicInteger failureCount = new AtomicInteger(6);
          FaultyProxy.Answer notReady =
              new FaultyProxy.Answer(
                  503,
                  "application/problem+json",
                  "{\"status\": 503, \"code\": \"not_ready\", \"detail\": \"\", \"retry_safe\": true}");
          try (FaultyProxy network =
              new FaultyProxy(
                  cluster.getNodes(OTHER_SITE),
                  (_, target, _) ->
                      target.getPath().endsWith("/batch") && failureCount.getAndDecrement() > 0
                          ? notReady
                          : null)) {
            Map<String, Object> open =
                createOpenCommand(network, cluster.issueToken("scanner", OTHER_SITE), name);
            open.put("failover_ms", TIMEOUT.toMillis());
            driver.runCommand(open);
            Map<String, ?> claim =
                Map.of("partition", OTHER_SITE, "sku", name, "reservation_id", name, "quantity", 1);
            driver.runCommand(
                createWriteCommand(
                    "submit", List.of(createCall("reserve_stock", claim), createReceipt(name, 1))));
            assertThat(drainEvents(driver)).containsExactly("1 rejected", "2 rejected");
            driver.runCommand("close");
          }
          assertThat(
                  cluster
                      .createAdminClient()
                      .getExceptions(
                          ExceptionFilter.NONE.withSite(OTHER_SITE),
                          ExceptionFilter.State.OPEN,
                          0,
                          1000)
                      .exceptions())
              .filteredOn(entry -> entry.session().startsWith(name + "."))
              .extracting(entry -> entry.procedure())
              .containsExactly("reserve_stock", "receive_stock");
        });
  }

  /** The first node answers only once a hedge is on its way, which never arrives. */
  @Test
  void conflictThatIsDeferredAfterAHedgeIsListed() {
    String token = cluster.getKeys().issueToken("scanner", Role.SCANNER, List.of(SITE, OTHER_SITE));
    cluster.cut(SITE);
    fixture.waitUntilDisconnected();
    runForEachClient(
        (driver, name) -> {
          CountDownLatch hedge = new CountDownLatch(1);
          try (FaultyProxy network =
              new FaultyProxy(
                  cluster.getNodes(SITE),
                  (nodeIndex, target, _) -> {
                    if (target.getPath().endsWith("/batch") && nodeIndex > 0) {
                      hedge.countDown();
                      Thread.sleep(TIMEOUT);
                    } else if (target.getPath().endsWith("/batch")) {
                      hedge.await();
                    }
                    return null;
                  })) {
            driver.runCommand(createOpenCommand(network, token, name));
            Map<String, ?> claim =
                Map.of("partition", REGION, "sku", name, "reservation_id", name, "quantity", 1);
            assertThat(
                    acknowledgeWrite(driver, createCall("reserve_stock", claim))
                        .path("outcome")
                        .asText())
                .isEqualTo("deferred");
            driver.runCommand("close");
          }
        });
    cluster.heal(SITE);
    OxbowClient admin = cluster.createAdminClient();
    ExceptionFilter filter = ExceptionFilter.NONE.withSite(SITE);
    runForEachClient(
        (_, name) ->
            assertThat(
                    Polling.waitUntil(
                        TIMEOUT,
                        () ->
                            admin
                                .getExceptions(filter, ExceptionFilter.State.OPEN, 0, 1000)
                                .exceptions()
                                .stream()
                                .anyMatch(entry -> entry.session().startsWith(name + "."))))
                .isTrue());
  }

  @Test
  void queuedCallsRunAnOpenVersionOrAreListed() throws IOException {
    registerVersion("kept", "{}", false);
    registerVersion("closed", "{}", false);
    String token = cluster.issueToken("scanner", SITE);
    runForEachClient(
        (driver, name) -> {
          openSessionOffline(driver, token, name);
          List<?> calls =
              List.of(
                  createCall("closed", Map.of()),
                  createCall("kept", Map.of()),
                  Map.of("procedure", "closed", "args", Map.of(), "version", 1),
                  createCall("missing", Map.of()),
                  createReceipt(name, 1));
          driver.runCommand(createWriteCommand("submit", calls));
          driver.runCommand("close");
        });
    registerVersion("kept", "{\"origin\": \"name\"}", true);
    registerVersion("closed", "{\"origin\": \"name\"}", false);

    runForEachClient(
        (driver, name) -> {
          driver.runCommand(
              ClientDriver.createOpenCommand(
                  cluster.getNodes(SITE), token, name, DEFAULT_FAILOVER_TIMEOUT));
          assertThat(drainEvents(driver))
              .containsExactly(
                  "1 rejected", "2 committed", "3 rejected", "4 rejected", "5 committed");
          assertThat(
                  cluster
                      .createAdminClient()
                      .getExceptions(
                          ExceptionFilter.NONE.withSite(SITE), ExceptionFilter.State.OPEN, 0, 1000)
                      .exceptions())
              .filteredOn(entry -> entry.session().startsWith(name + "."))
              .extracting(entry -> entry.procedure() + " " + entry.code())
              .containsExactly(
                  "closed invalid", "closed version_closed", "missing unknown_procedure");
        });
  }

  @Test
  void changedVerdictHasItsPredictionAfterARestart() {
    OxbowClient headquarters = cluster.createAdminClient();
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          commitWrite(driver, createReceipt(REGION, name, 5));
        });
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          Map<String, ?> arguments =
              Map.of(
                  "partition",
                  REGION,
                  "sku",
                  name,
                  "reservation_id",
                  name,
                  "quantity",
                  5,
                  "min_quantity",
                  1);
          acknowledgeWrite(driver, createCall("reserve_stock", arguments));
          driver.restartProcess();
          headquarters.sendWrite(
              new Freight(REGION).reserveStock(name, name + "-hq", 3, 3), Duration.ofMinutes(1));
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          assertThat(drainEvents(driver)).last().isEqualTo("2 committed after {\"quantity\":5}");
        });
  }

  @Test
  void expiredVerdictIsUnknownAndHidesNoWriteOfAResetDevice() {
    Map<String, String> copies = new HashMap<>();
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          acknowledgeWrite(driver, createReceipt(REGION, name, 1));
          copies.put(name, exportOutbox(driver, name));
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, name) -> {
          drainEvents(driver);
          // This write acknowledges the first verdict, which can then expire.
          commitWrite(driver, createReceipt(name, 1));
        });
    runForEachClient(
        (driver, name) -> {
          fixture.waitUntilExpired(driver.runCommand("acknowledge").path("session").asText(), 1);
          importOutbox(driver, name, copies.get(name));
          openSession(driver, SITE, name);
          assertThat(drainEvents(driver)).containsExactly("1 unknown");
        });
    cluster.cut(OTHER_SITE);
    runForEachClient(
        (driver, name) -> {
          deleteOutbox(driver, name);
          openSession(driver, OTHER_SITE, name);
          acknowledgeWrite(driver, createReceipt(REGION, name, 10));
        });
    cluster.heal(OTHER_SITE);
    runForEachClient(
        (driver, name) -> {
          assertThat(drainEvents(driver)).containsExactly("1 committed");
          assertThat(readAvailable(driver, REGION, name, "latest")).isEqualTo(11);
        });
  }

  @Test
  void callbackThatThrowsIsReportedAndRepeated() {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          failCallbacks(driver, 2);
          assertThat(commitWrite(driver, createReceipt(name, 1))).containsExactly("1 committed");
          assertThat(runListCommand(driver, "errors"))
              .anyMatch(error -> error.contains("callback failure"));
        });
  }

  @Test
  void numbersSurviveARestartOfTheOutbox() {
    String numbers = "[20.00,510,12345678901234567.89,0.1,1E+400]";
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          failCallbacks(driver, Integer.MAX_VALUE);
          acknowledgeWrite(
              driver, createPut(name, Map.of("numbers", ApiJson.MAPPER.readTree(numbers))));
          openSession(driver, SITE, name);
          assertThat(drainEvents(driver)).containsExactly("1 committed");
          assertThat(
                  driver
                      .runCommand(createReadCommand("read", SITE, name, "latest"))
                      .at("/value/numbers"))
              .hasToString(numbers);
        });
  }

  /** The Java client's own tests open its outbox of that release. */
  @Test
  void typeScriptOutboxOfFirstReleaseKeepsItsWrites() {
    runForEachClient(
        (driver, _) -> {
          if (driver.getRuntime() != ClientRuntime.JAVA) {
            String runtime = driver.getRuntime().name().toLowerCase(Locale.ROOT);
            String name = "old-" + runtime;
            Path file =
                Path.of("../../clients/typescript/test/fixtures/0.1.0-" + runtime + ".outbox");
            importOutbox(driver, name, Files.readString(file));
            assertThat(openSessionAs(driver, "bo", name)).isZero();
            assertThat(openSessionAs(driver, "ana", name)).isEqualTo(4);
            assertThat(commitWrite(driver, createReceipt(name, 100)))
                .containsExactlyInAnyOrder(
                    "1 committed", "2 invalid", "3 committed", "4 committed", "5 committed");
            assertThat(readAvailable(driver, name, "latest")).isEqualTo(5 + 7 + 11 + 100);
          }
        });
  }

  /** Returns once every node of the first site has the version. */
  private static void registerVersion(String name, String parameters, boolean keepsPreviousOpen)
      throws IOException {
    Map<String, ?> definition =
        Map.of(
            "name",
            name,
            "parameters",
            ApiJson.MAPPER.readTree(parameters),
            "update",
            List.of(Map.of("result", "1")));
    ProcedureCall call =
        ProcedureCall.of(
            "register_procedure",
            Map.of("definition", definition, "keep_previous_open", keepsPreviousOpen));
    long csn = cluster.createAdminClient().sendWrite(call, Duration.ofMinutes(1)).csn();
    waitUntilSiteHas(csn);
  }

  private static void carryWritesToOtherSite(ClientDriver driver, String name, List<?> calls) {
    openSession(driver, SITE, name);
    driver.runCommand(createWriteCommand("write", calls));
    openSession(driver, OTHER_SITE, name);
    Polling.waitUntil(
        TIMEOUT,
        () ->
            runListCommand(driver, "errors").contains("forbidden")
                || !driver.runCommand("events").isEmpty());
    assertThat(driver.runCommand("events")).isEmpty();
    assertThat(runListCommand(driver, "list"))
        .hasSameSizeAs(calls)
        .startsWith("scanner 1 forbidden");
  }

  private void healAndCheckStock(long expectedAvailable) {
    cluster.heal(SITE);
    runForEachClient(
        (driver, name) -> {
          assertThat(drainEvents(driver)).containsExactly("1 committed");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(expectedAvailable);
        });
  }

  /** Returns the session's events, once its outbox is empty. */
  private static List<String> commitWrite(ClientDriver driver, Map<String, ?> call) {
    acknowledgeWrite(driver, call);
    return drainEvents(driver);
  }

  private static int openSessionAs(ClientDriver driver, String principal, String session) {
    return driver
        .runCommand(
            ClientDriver.createOpenCommand(
                cluster.getNodes(SITE),
                cluster.issueToken(principal, SITE),
                session,
                DEFAULT_FAILOVER_TIMEOUT))
        .asInt();
  }

  private static void failCallbacks(ClientDriver driver, int count) {
    driver.runCommand(Map.of("command", "fail-callbacks", "count", count));
  }

  private static String exportOutbox(ClientDriver driver, String session) {
    return driver.runCommand(Map.of("command", "export", "session", session)).asText();
  }

  private static void importOutbox(ClientDriver driver, String session, String content) {
    driver.runCommand(Map.of("command", "import", "session", session, "content", content));
  }

  private static void deleteOutbox(ClientDriver driver, String session) {
    driver.runCommand(Map.of("command", "import", "session", session));
  }
}
