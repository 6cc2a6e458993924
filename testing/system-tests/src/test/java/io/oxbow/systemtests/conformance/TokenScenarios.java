package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.FIRST_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SECOND_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.THIRD_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oxbow.client.ClientOptions;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.Session;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.fleet.Polling;
import io.oxbow.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which bearer token may act as a worker, and what a restart keeps of the session token. */
abstract class TokenScenarios extends ClientScenarios {
  private static final FaultyProxy.Answer NO_NODE = new FaultyProxy.Answer(503, "text/html", "");

  @Test
  void nothingIsWrittenOrReadWithAnUnreadableToken() {
    runForEachClient(
        (driver, name) -> {
          String token = cluster.issueToken("ana", SITE);
          openCopy(driver, token, name);
          driver.runCommand("sign-out");
          for (String unreadable : List.of("", token.substring(0, token.lastIndexOf('.')))) {
            setToken(driver, unreadable);
            assertThat(driver.runFailingCommand(createSubmission(name, 500))).contains("sub claim");
            assertThat(driver.runFailingCommand(createCopyScan(name)))
                .contains("no node has served");
          }
        });
  }

  @Test
  void forgedTokenReadsNoCopyAndItsWritesWaitAsideAfterARestart() {
    runForEachClient(
        (driver, name) -> {
          String token = cluster.issueToken("ana", SITE);
          openCopy(driver, token, name);
          driver.runCommand("sign-out");
          setToken(driver, token.substring(0, token.length() - 20));
          assertThat(driver.runFailingCommand(createCopyScan(name))).contains("no node has served");
          driver.runCommand(createSubmission(name, 500));
          driver.restartProcess();

          openSessionWith(driver, token, name);
          driver.runCommand(createWriteCommand("commit", List.of(createReceipt(name, 1))));
          assertThat(runListCommand(driver, "list")).contains("ana 1 unauthorized");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(1);
        });
  }

  @Test
  void onlyGenuineTokensOfAnOutageHaveTheirWritesSent() {
    runForEachClient(
        (driver, name) -> {
          AtomicBoolean isOnline = new AtomicBoolean();
          try (FaultyProxy network =
              new FaultyProxy(
                  cluster.getNodes(SITE), (_, _, _) -> isOnline.get() ? null : NO_NODE)) {
            Map<String, Object> open =
                createOpenCommand(network, cluster.issueToken("ana", SITE), name);
            driver.runCommand(open);
            driver.runCommand(createSubmission(name, 1));
            setToken(driver, cluster.issueToken("ana", SITE) + "x");
            driver.runCommand(createSubmission(name, 500));
            setToken(driver, cluster.issueToken("ana", SITE));
            driver.runCommand(createSubmission(name, 2));
            isOnline.set(true);
            assertThat(drainEvents(driver))
                .containsExactlyInAnyOrder("1 committed", "2 unauthorized", "3 committed");
            assertThat(readAvailable(driver, name, "latest")).isEqualTo(3);
            driver.runCommand("close");
          }
        });
  }

  @Test
  void workerWhoReturnsWithTheSameTokenGetsAKey() {
    runForEachClient(
        (driver, name) -> {
          String token = cluster.issueToken("ana", SITE);
          openSessionWith(driver, token, name);
          driver.runCommand("await-key");
          driver.runCommand("sign-out");
          setToken(driver, cluster.issueToken("bo", SITE));
          driver.runCommand("await-key");
          setToken(driver, token);
          assertThat(driver.runCommand("await-key").asBoolean()).isTrue();
        });
  }

  @Test
  void readsStayMonotonicAfterAKill() {
    String token = cluster.issueToken("reader", SITE);
    cluster.cut(SECOND_NODE);
    OxbowClient writer =
        new OxbowClient(
            cluster
                .createClientOptions(FIRST_NODE, cluster.getAdminToken())
                .setRequestTimeout(TIMEOUT));
    runForEachClient(
        (driver, name) -> {
          driver.runCommand(
              ClientDriver.createOpenCommand(cluster.getNodes(FIRST_NODE), token, name, TIMEOUT));
          driver.runCommand("await-key");
          writer.sendWrite(new Freight(SITE).receiveStock(name, 5), Duration.ZERO);
          assertThat(readAvailable(driver, name, "tentative")).isEqualTo(5);
          driver.restartProcess();

          List<ClusterNode> staleFirst =
              List.of(
                  cluster.getNodes(SECOND_NODE).getFirst(),
                  cluster.getNodes(THIRD_NODE).getFirst());
          driver.runCommand(ClientDriver.createOpenCommand(staleFirst, token, name, TIMEOUT));
          assertThat(readAvailable(driver, name, "tentative")).isEqualTo(5);
        });
  }

  /** The long names make the marks of the sessions exceed a request's merged token. */
  @Test
  void nodeThatLacksTheWritesOfManyOutboxesPassesAReadOnAndTakesAWrite() {
    String token = cluster.issueToken("gateway", SITE);
    cluster.cut(SITE);
    cluster.cut(SECOND_NODE);
    runForEachClient(
        (driver, name) -> {
          List<String> sessions =
              IntStream.range(0, 120).mapToObj(index -> name + name + index).toList();
          for (String session : sessions) {
            driver.runCommand(
                ClientDriver.createOpenCommand(
                    cluster.getNodes(FIRST_NODE), token, session, TIMEOUT));
            acknowledgeWrite(driver, createReceipt(name, 1));
          }
          AtomicBoolean isOnline = new AtomicBoolean();
          AtomicBoolean hasHolder = new AtomicBoolean();
          List<ClusterNode> staleFirst =
              List.of(
                  cluster.getNodes(SECOND_NODE).getFirst(),
                  cluster.getNodes(FIRST_NODE).getFirst());
          try (FaultyProxy network =
              new FaultyProxy(
                  staleFirst,
                  (nodeIndex, _, _) ->
                      (nodeIndex == 0 ? isOnline : hasHolder).get() ? null : NO_NODE)) {
            driver.runCommand(createOpenCommand(network, token, name));
            driver.runCommand(Map.of("command", "load-outboxes", "sessions", sessions));
            isOnline.set(true);
            hasHolder.set(true);
            assertThat(readAvailable(driver, name, "tentative")).isEqualTo(sessions.size());

            isOnline.set(false);
            hasHolder.set(false);
            driver.runCommand(createOpenCommand(network, token, name + "-writer"));
            driver.runCommand(Map.of("command", "load-outboxes", "sessions", sessions));
            isOnline.set(true);
            assertThat(acknowledgeWrite(driver, createReceipt(name, 1)).path("status").asText())
                .isEqualTo("tentative");
            driver.runCommand("close");
          }
        });
  }

  /** A token names eight sessions, so only the larger count loses the name of a write. */
  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void resendsOfAllOutboxesEndAReadsWait(int outboxCount, @TempDir Path directory)
      throws Exception {
    String token = cluster.issueToken("gateway", SITE);
    String sku = "resent-" + UUID.randomUUID();
    cluster.cut(SITE);
    cluster.cut(FIRST_NODE);
    AtomicInteger reachableIndex = new AtomicInteger();
    List<ClusterNode> nodes =
        List.of(cluster.getNodes(FIRST_NODE).getFirst(), cluster.getNodes(SECOND_NODE).getFirst());
    OxbowClient observer =
        new OxbowClient(cluster.createClientOptions(SECOND_NODE, cluster.getAdminToken()));
    List<Session> sessions = new ArrayList<>();
    try (FaultyProxy network =
        new FaultyProxy(nodes, (index, _, _) -> index == reachableIndex.get() ? null : NO_NODE)) {
      OxbowClient client = new OxbowClient(new ClientOptions(network.getUrls(), token));
      for (int index = 0; index < outboxCount; index++) {
        sessions.add(client.openSession(sku + index, directory.resolve("o" + index), (_, _) -> {}));
        sessions
            .getLast()
            .submitWrite(new Freight(SITE).receiveStock(sku, 1))
            .awaitAcknowledgement(TIMEOUT);
      }
      reachableIndex.set(1);
      assertThat(Polling.waitUntil(TIMEOUT, () -> hasStock(observer, sku, outboxCount))).isTrue();

      if (outboxCount == 2) {
        assertThat(hasStock(client, sku, outboxCount)).isTrue();
      } else {
        Throwable failure = catchThrowable(() -> hasStock(client, sku, outboxCount));
        ExpectedFailure.expectFailure(
            "many-outboxes-exceed-token-limit", () -> assertThat(failure).isNull());
      }
    } finally {
      for (Session session : sessions) {
        session.close();
      }
    }
  }

  private static boolean hasStock(OxbowClient client, String sku, int expectedCount) {
    return client
        .getRecord(SITE, "stock/" + sku, View.TENTATIVE)
        .filter(stock -> stock.value().path("available").asInt() == expectedCount)
        .isPresent();
  }

  private static void openCopy(ClientDriver driver, String token, String name) {
    openSessionWith(driver, token, name);
    driver.runCommand(createReadCommand("open-copy", SITE, "stock/" + name, "tentative"));
    driver.runCommand("refresh-copy");
    driver.runCommand(createCopyScan(name));
  }

  private static void openSessionWith(ClientDriver driver, String token, String name) {
    driver.runCommand(ClientDriver.createOpenCommand(cluster.getNodes(SITE), token, name, TIMEOUT));
  }

  private static void setToken(ClientDriver driver, String token) {
    driver.runCommand(Map.of("command", "set-token", "token", token));
  }

  private static Map<String, ?> createSubmission(String sku, long quantity) {
    return createWriteCommand("submit", List.of(createReceipt(sku, quantity)));
  }

  private static Map<String, ?> createCopyScan(String sku) {
    return createReadCommand("scan-copy", SITE, "stock/" + sku, "tentative");
  }
}
