package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.DEFAULT_FAILOVER_TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.client.OxbowClient;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** The steps of a scenario, on the cluster that {@link ClientConformanceTest} starts. */
abstract class ClientScenarios {
  static ClientFixture fixture;
  static LocalCluster cluster;

  private final String testId = UUID.randomUUID().toString();

  interface Step {
    /** {@code name} is the session, and the SKU or pallet, of this driver in this test. */
    void runStep(ClientDriver driver, String name) throws IOException;
  }

  void runForEachClient(Step step) {
    for (ClientDriver driver : fixture.drivers) {
      try {
        step.runStep(driver, driver.getRuntime() + "-" + testId);
      } catch (AssertionError | IOException e) {
        throw new AssertionError(driver.getRuntime() + ": " + e.getMessage(), e);
      }
    }
  }

  /** Returns the pending write count. */
  static int openSession(ClientDriver driver, String target, String session) {
    return driver
        .runCommand(fixture.createOpenCommand(target, session, DEFAULT_FAILOVER_TIMEOUT))
        .asInt();
  }

  /** Opens the session with the URLs of a proxy that has stopped. */
  static void openSessionOffline(ClientDriver driver, String token, String session)
      throws IOException {
    Map<String, Object> open;
    try (FaultyProxy network = new FaultyProxy(cluster.getNodes(SITE), (_, _, _) -> null)) {
      open = createOpenCommand(network, token, session);
    }
    driver.runCommand(open);
  }

  static Map<String, Object> createOpenCommand(FaultyProxy network, String token, String session) {
    Map<String, Object> command =
        new HashMap<>(
            ClientDriver.createOpenCommand(List.of(), token, session, DEFAULT_FAILOVER_TIMEOUT));
    command.put("node_urls", network.getUrls());
    return command;
  }

  static JsonNode acknowledgeWrite(ClientDriver driver, Map<String, ?> call) {
    return driver.runCommand(createWriteCommand("write", List.of(call)));
  }

  static long readAvailable(ClientDriver driver, String sku, String view) {
    return readAvailable(driver, SITE, sku, view);
  }

  static long readAvailable(ClientDriver driver, String partition, String sku, String view) {
    return driver
        .runCommand(createReadCommand("read", partition, "stock/" + sku, view))
        .at("/value/available")
        .asLong();
  }

  static List<String> drainEvents(ClientDriver driver) {
    return runListCommand(driver, "drain");
  }

  static List<String> runListCommand(ClientDriver driver, String command) {
    return driver.runCommand(command).valueStream().map(JsonNode::asText).toList();
  }

  /** Returns once every node of the first site has {@code csn}. */
  static void waitUntilSiteHas(long csn) {
    for (ClusterNode node : cluster.getNodes(SITE)) {
      OxbowClient client =
          new OxbowClient(cluster.createClientOptions(node.name(), cluster.getAdminToken()));
      assertThat(Polling.waitUntil(TIMEOUT, () -> client.getStatus().csn() >= csn)).isTrue();
    }
  }

  static List<String> formatCommitEvents(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(sequence -> sequence + " committed").toList();
  }
}
