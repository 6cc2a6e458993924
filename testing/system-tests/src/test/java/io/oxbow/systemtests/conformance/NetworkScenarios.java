package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.DEFAULT_FAILOVER_TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.createCall;
import static io.oxbow.systemtests.conformance.ClientFixture.createPut;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ApiJson;
import io.oxbow.fleet.Polling;
import io.oxbow.testkit.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Proxies and slow links between a client and its site. */
abstract class NetworkScenarios extends ClientScenarios {
  private static final int SLOW_LINK_BYTES_PER_MILLISECOND = 256 / 8;

  private final Map<String, FaultyProxy> proxies = new HashMap<>();

  @AfterEach
  void closeProxies() {
    runForEachClient((driver, _) -> driver.runCommand("close"));
    proxies.values().forEach(FaultyProxy::close);
  }

  @Test
  void failsOverFromNodeThatRefusesTheToken() {
    FaultyProxy.Answer refusal =
        new FaultyProxy.Answer(
            401,
            "application/problem+json",
            """
            {"title": "Unauthorized", "status": 401, "code": "unauthorized",
             "detail": "the token expired", "field": "Authorization", "retry_safe": false}
            """);
    runForEachClient(
        (driver, name) -> {
          openThroughProxy(
              driver,
              name,
              (nodeIndex, target, _) ->
                  nodeIndex == 0 && target.getPath().startsWith("/v1/") ? refusal : null);
          acknowledgeWrite(driver, createReceipt(name, 1));
          assertThat(drainEvents(driver)).isEqualTo(formatCommitEvents(1));
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(1);
          assertThat(driver.runCommand("errors")).isEmpty();
        });
  }

  @Test
  void writeThatAnOlderNodeCannotReadIsKeptAndBlocksNoNewOne() {
    FaultyProxy.Answer refusal =
        new FaultyProxy.Answer(
            200,
            "application/json",
            """
            {"results": [{"error": {"status": 400, "code": "invalid", "field": "observations",
             "detail": "observations has format version 2, expected 1 to 1", "retry_safe": false}}]}
            """);
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          acknowledgeWrite(driver, createReceipt(name, 5));
          openThroughProxy(
              driver,
              name,
              (_, _, body) ->
                  new String(body, UTF_8).contains("\"observations\"") ? refusal : null);
          assertThat(
                  Polling.waitUntil(
                      TIMEOUT, () -> runListCommand(driver, "list").contains("scanner 1 invalid")))
              .isTrue();
          acknowledgeWrite(driver, createReceipt(name, 1));
        });
    cluster.heal(SITE);
    runForEachClient(
        (driver, _) ->
            assertThat(drainEvents(driver))
                .containsExactlyInAnyOrder("1 committed", "2 committed"));
  }

  @Test
  void writeThatIsQueuedBehindAnUnsupportedOneGoesAhead() {
    String refusal =
        """
        {"error": {"status": 400, "code": "invalid", "field": "observations",
         "detail": "observations has format version 2, expected 1 to 1", "retry_safe": false}}
        """;
    runForEachClient(
        (driver, name) -> {
          String unsupportedSku = name + "-unsupported";
          AtomicBoolean isUpgraded = new AtomicBoolean();
          openThroughProxy(
              driver,
              name,
              (_, _, body) -> {
                if (isUpgraded.get() || !new String(body, UTF_8).contains(unsupportedSku)) {
                  return null;
                }
                int writeCount = ApiJson.MAPPER.readTree(body).path("writes").size();
                String results = String.join(",", Collections.nCopies(writeCount, refusal));
                return new FaultyProxy.Answer(
                    200, "application/json", "{\"results\": [" + results + "]}");
              });
          driver.runCommand(
              createWriteCommand(
                  "submit", List.of(createReceipt(unsupportedSku, 5), createReceipt(name, 1))));
          assertThat(
                  Polling.waitUntil(
                      TIMEOUT, () -> runListCommand(driver, "list").contains("scanner 1 invalid")))
              .isTrue();

          boolean isApplied =
              Polling.waitUntil(
                  Duration.ofSeconds(2), () -> readAvailable(driver, name, "tentative") == 1);

          isUpgraded.set(true);
          assertThat(drainEvents(driver)).containsExactlyInAnyOrder("1 committed", "2 committed");
          ExpectedFailure.expectFailure(
              "older-node-costs-write", () -> assertThat(isApplied).isTrue());
        });
  }

  @Test
  void splitsBatchThatAProxyRefuses() {
    FaultyProxy.Answer refusal = new FaultyProxy.Answer(413, "text/html", "<h1>Too large</h1>");
    runForEachClient(
        (driver, name) -> {
          openThroughProxy(driver, name, (_, _, body) -> body.length > 4000 ? refusal : null);
          driver.runCommand(
              createWriteCommand("submit", Collections.nCopies(100, createReceipt(name, 1))));
          driver.runCommand(
              createWriteCommand(
                  "submit",
                  List.of(
                      createPut(name, Map.of("text", "x".repeat(4000))), createReceipt(name, 1))));
          assertThat(drainEvents(driver))
              .hasSize(102)
              .containsAll(formatCommitEvents(100))
              .contains("101 too_large", "102 committed");
          assertThat(readAvailable(driver, name, "latest")).isEqualTo(101);
        });
  }

  @Test
  void sizeLimitAfterAnUnansweredAttemptHoldsUpNoLaterWrite() {
    FaultyProxy.Answer badGateway = new FaultyProxy.Answer(502, "text/html", "");
    FaultyProxy.Answer refusal = new FaultyProxy.Answer(413, "text/html", "");
    runForEachClient(
        (driver, name) -> {
          AtomicBoolean isFirst = new AtomicBoolean(true);
          openThroughProxy(
              driver,
              name,
              (_, _, body) ->
                  body.length <= 4000 ? null : isFirst.getAndSet(false) ? badGateway : refusal);
          driver.runCommand(
              createWriteCommand(
                  "submit",
                  List.of(
                      createPut(name, Map.of("text", "x".repeat(20_000))),
                      createReceipt(name, 1))));
        });
    runForEachClient(
        (driver, _) ->
            assertThat(drainEvents(driver)).containsExactlyInAnyOrder("1 unknown", "2 committed"));
  }

  /** A slow node causes hedges too, so each client's unit tests count copies, in virtual time. */
  @Test
  void drainsABacklogOverASlowLink() {
    int writeCount = 1000;
    runForEachClient(
        (driver, name) -> {
          Object link = new Object();
          openThroughProxy(
              driver,
              name,
              (_, _, body) -> {
                if (body.length > 0) {
                  synchronized (link) {
                    Thread.sleep(body.length / SLOW_LINK_BYTES_PER_MILLISECOND);
                  }
                }
                return null;
              });
          driver.runCommand(
              createWriteCommand(
                  "submit", Collections.nCopies(writeCount, createCall("noop", Map.of()))));
        });
    runForEachClient(
        (driver, _) -> assertThat(drainEvents(driver)).isEqualTo(formatCommitEvents(writeCount)));
  }

  @Test
  void probesASilentNodeBeforeRepeatingAScan() {
    runForEachClient(
        (driver, name) -> {
          AtomicLong requestCount = new AtomicLong();
          CompletableFuture<String> secondRequest = new CompletableFuture<>();
          openThroughProxy(
              driver,
              name,
              (nodeIndex, target, _) -> {
                if (target.getPath().equals("/v1/signing-keys")) {
                  return null;
                }
                if (requestCount.incrementAndGet() > 1) {
                  secondRequest.complete(nodeIndex + target.getPath());
                }
                secondRequest.join();
                return null;
              });
          driver.runCommand(createReadCommand("scan", SITE, name, "latest"));
          // On a busy machine, the probe can overtake the scan.
          assertThat(secondRequest.join()).isIn("0/health/ready", "0/v1/records/" + SITE);
        });
  }

  private void openThroughProxy(ClientDriver driver, String name, FaultyProxy.Fault fault)
      throws IOException {
    proxies.put(name, new FaultyProxy(cluster.getNodes(SITE), fault));
    Map<String, Object> command =
        new HashMap<>(fixture.createOpenCommand(SITE, name, DEFAULT_FAILOVER_TIMEOUT));
    command.put("node_urls", proxies.get(name).getUrls());
    driver.runCommand(command);
  }
}
