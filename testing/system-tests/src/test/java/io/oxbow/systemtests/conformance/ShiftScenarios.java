package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.OTHER_SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.createCall;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.client.ExceptionFilter;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.engine.write.Role;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Writes that a device delivers after their worker has left. */
abstract class ShiftScenarios extends ClientScenarios {
  @Test
  void deviceWorksThroughAGapAndAChangeOfShift() {
    ShiftChange shiftChange = new ShiftChange(cluster);
    runForEachClient(
        (driver, name) -> {
          ShiftChange.Figures figures = shiftChange.runDay(driver, name);
          assertThat(figures.secondBytes()).isLessThan(figures.firstBytes() / 20);
        });
  }

  @Test
  void writesOfAWorkerWhoNeverSignedOutAreDeliveredAndReportedOnlyToThatWorker() {
    runForEachClient(
        (driver, name) -> {
          String token = cluster.issueToken("ana", SITE);
          queueOffline(
              driver, name, token, List.of(createReceipt(name, 5), createReceipt(name, 0)));
          driver.restartProcess();
          deliverAsNextWorker(driver, name);
          assertThat(drainEvents(driver)).containsExactly("1 committed");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(6);
          driver.runCommand(createOpenCommand(token, name));
          assertThat(drainEvents(driver)).containsExactly("1 committed", "2 rejected");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(6);
        });
  }

  @Test
  void writesOfARevokedWorkerAreListed() {
    runForEachClient(
        (driver, name) -> {
          String worker = "revoked-" + name;
          queueOffline(
              driver, name, cluster.issueToken(worker, SITE), List.of(createReceipt(name, 5)));
          driver.runCommand("sign-out");
          OxbowClient admin = cluster.createAdminClient();
          Map<String, ?> arguments =
              Map.of("principal", worker, "all_pending_writes", false, "force", true);
          waitUntilSiteHas(
              admin.sendWrite(ProcedureCall.of("revoke", arguments), Duration.ofMinutes(1)).csn());
          deliverAsNextWorker(driver, name);
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(1);
          assertThat(
                  admin
                      .getExceptions(
                          ExceptionFilter.NONE.withSite(SITE), ExceptionFilter.State.OPEN, 0, 1000)
                      .exceptions())
              .filteredOn(entry -> worker.equals(entry.principal()))
              .extracting(entry -> entry.procedure() + " " + entry.code())
              .containsExactly("receive_stock unauthorized");
        });
  }

  @Test
  void writesOfARevokedTokenAreRejectedUnderTheWorkersNextOne() {
    runForEachClient(
        (driver, name) -> {
          String lostToken = cluster.issueToken("ana", SITE);
          queueOffline(driver, name, lostToken, List.of(createReceipt(name, 500)));
          revokeToken(lostToken);
          driver.runCommand(createOpenCommand(cluster.issueToken("ana", SITE), name));
          assertThat(drainEvents(driver)).containsExactly("1 rejected");
        });
  }

  @Test
  void writesOfARevokedTokenWithoutAKeyDoNotCommit() {
    runForEachClient(
        (driver, name) -> {
          String lostToken = cluster.issueToken("ana", SITE);
          driver.runCommand(createOpenCommand(lostToken, name));
          driver.runCommand("await-key");
          driver.runCommand("sign-out");
          driver.runCommand("close");
          revokeToken(lostToken);
          openSessionOffline(driver, lostToken, name);
          driver.runCommand(createWriteCommand("submit", List.of(createReceipt(name, 500))));
          driver.runCommand(createOpenCommand(cluster.issueToken("ana", SITE), name));
          List<String> events = drainEvents(driver);
          assertThat(events).containsExactly("1 rejected");
        });
  }

  @Test
  void writesOfATokenThatWasRevokedDuringACutAreRejected() {
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          String lostToken = cluster.issueToken("ana", SITE);
          driver.runCommand(createOpenCommand(lostToken, name));
          driver.runCommand("await-key");
          driver.runCommand("sign-out");
          driver.runCommand("close");
          var _ = commitRevocation(lostToken);
          openSessionOffline(driver, lostToken, name);
          driver.runCommand(createWriteCommand("submit", List.of(createReceipt(name, 500))));
          driver.runCommand(createOpenCommand(cluster.issueToken("ana", SITE), name));
          assertThat(
                  Polling.waitUntil(TIMEOUT, () -> readAvailable(driver, name, "tentative") == 500))
              .isTrue();
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, _) ->
            assertThat(drainEvents(driver))
                .last()
                .isEqualTo("1 rejected after {\"quantity\":500}"));
  }

  @Test
  void deliveredWriteIsNotSentToAnotherSite() {
    String token = cluster.getKeys().issueToken("ana", Role.SCANNER, List.of(SITE, OTHER_SITE));
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          queueOffline(driver, name, token, List.of(createReceipt("region-01", name, 5)));
          driver.runCommand(createOpenCommand(cluster.issueToken("bo", SITE), name));
          assertThat(Polling.waitUntil(TIMEOUT, () -> driver.runCommand("unsent").asInt() == 0))
              .isTrue();
          driver.runCommand(
              ClientDriver.createOpenCommand(cluster.getNodes(OTHER_SITE), token, name, TIMEOUT));
          Polling.waitUntil(
              TIMEOUT, () -> !runListCommand(driver, "list").contains("ana 1 pending"));
          assertThat(runListCommand(driver, "list")).containsExactly("ana 1 forbidden");
        });
    cluster.heal(SITE);
    runForEachClient((driver, _) -> assertThat(drainEvents(driver)).containsExactly("1 committed"));
  }

  @Test
  void earlierWorkersWritesGoFirst() {
    runForEachClient(
        (driver, name) -> {
          Map<String, ?> creation = Map.of("partition", SITE, "pallet_id", name, "location", "a");
          Map<String, ?> move =
              Map.of("partition", SITE, "pallet_id", name, "from", "a", "to", "b");
          queueOffline(
              driver,
              name,
              cluster.issueToken("ana", SITE),
              List.of(createCall("create_pallet", creation)));
          String token = cluster.issueToken("bo", SITE);
          driver.runCommand(Map.of("command", "set-token", "token", token));
          driver.runCommand(createWriteCommand("submit", List.of(createCall("move_pallet", move))));
          driver.runCommand(createOpenCommand(token, name));
          assertThat(drainEvents(driver)).containsExactly("1 committed");
        });
  }

  @Test
  void writesAreDeliveredAtTheirSiteAfterAVisitToAnother() {
    runForEachClient(
        (driver, name) -> {
          String token =
              cluster.getKeys().issueToken("ana", Role.SCANNER, List.of(SITE, OTHER_SITE));
          driver.runCommand(createOpenCommand(token, name));
          driver.runCommand("await-key");
          try (FaultyProxy network =
              new FaultyProxy(cluster.getNodes(OTHER_SITE), (_, _, _) -> null)) {
            driver.runCommand(createOpenCommand(network, token, name));
            // Without a write, only the certificate is downloaded.
            assertThat(Polling.waitUntil(TIMEOUT, () -> network.getDownloadedBytes() > 0)).isTrue();
            driver.runCommand(
                createWriteCommand("commit", List.of(createReceipt(OTHER_SITE, name, 1))));
          }
          driver.runCommand(createWriteCommand("submit", List.of(createReceipt(name, 5))));
          driver.runCommand("sign-out");
          deliverAsNextWorker(driver, name);
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(6);
        });
  }

  /** The client cannot verify a token, so the next user may give it one with the earlier name. */
  @Test
  void keySignsNothingThatAnotherTokenSubmitted() {
    runForEachClient(
        (driver, name) -> {
          String token = cluster.issueToken("ana", SITE);
          queueOffline(driver, name, token, List.of(createReceipt(name, 5)));
          driver.runCommand(Map.of("command", "set-token", "token", token + "x"));
          driver.runCommand(createWriteCommand("submit", List.of(createReceipt(name, 100))));
          driver.runCommand(createOpenCommand(cluster.issueToken("bo", SITE), name));
          assertThat(Polling.waitUntil(TIMEOUT, () -> driver.runCommand("unsent").asInt() < 2))
              .isTrue();
          driver.runCommand(createWriteCommand("commit", List.of(createReceipt(name, 1))));
          assertThat(driver.runCommand("unsent").asInt()).isEqualTo(1);
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(6);
        });
  }

  private static void revokeToken(String token) {
    waitUntilSiteHas(commitRevocation(token));
  }

  private static long commitRevocation(String token) {
    String id = BearerCredential.readClaims(token).path("jti").asText();
    Map<String, ?> arguments =
        Map.of("credential_id", id, "all_pending_writes", true, "force", true);
    return cluster
        .createAdminClient()
        .sendWrite(ProcedureCall.of("revoke", arguments), Duration.ofMinutes(1))
        .csn();
  }

  private static void queueOffline(ClientDriver driver, String name, String token, List<?> calls)
      throws IOException {
    Map<String, Object> open = new HashMap<>(createOpenCommand(token, name));
    try (FaultyProxy network = new FaultyProxy(cluster.getNodes(SITE), (_, _, _) -> null)) {
      open.put("node_urls", network.getUrls());
      driver.runCommand(open);
      driver.runCommand("await-key");
    }
    driver.runCommand(createWriteCommand("submit", calls));
  }

  /** The next worker then commits a receipt of one unit, which follows the delivered writes. */
  private static void deliverAsNextWorker(ClientDriver driver, String name) {
    driver.runCommand(createOpenCommand(cluster.issueToken("bo", SITE), name));
    assertThat(Polling.waitUntil(TIMEOUT, () -> driver.runCommand("unsent").asInt() == 0)).isTrue();
    driver.runCommand(createWriteCommand("commit", List.of(createReceipt(name, 1))));
  }

  /** Without hedging, both workers' writes go to the first node. */
  private static Map<String, ?> createOpenCommand(String token, String name) {
    return ClientDriver.createOpenCommand(cluster.getNodes(SITE), token, name, TIMEOUT);
  }
}
