package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster with two sites, and a driver for each installed client runtime. */
final class ClientFixture implements AutoCloseable {
  static final String SITE = "site-001";
  static final String OTHER_SITE = "site-002";
  static final String FIRST_NODE = SITE + "-a";
  static final String SECOND_NODE = SITE + "-b";
  static final String THIRD_NODE = SITE + "-c";

  private static final String PUT_RECORD =
      """
      {"definition": {"name": "put_record",
        "parameters": {"partition": "partition", "key": "name", "value": "object"},
        "update": [{"put": {"partition": "partition", "key": "key", "value": "value"}}]}}
      """;

  final LocalCluster cluster;
  final List<ClientDriver> drivers = new ArrayList<>();

  ClientFixture(Path directory, List<String> nodeJvmOptions) throws IOException {
    ClusterOptions options =
        new ClusterOptions(directory.resolve("cluster"), 2)
            .putSetting("retention.acknowledged_verdict_millis", "0")
            .setBasePort(Integer.getInteger("oxbow.basePort", ClusterOptions.ANY_BASE_PORT));
    nodeJvmOptions.forEach(
        option ->
            options.addJvmOption("hq", option).addJvmOption(ClusterOptions.ALL_SITES, option));
    cluster = LocalCluster.start(options);
    for (ClientRuntime runtime : ClientRuntime.findInstalledRuntimes()) {
      drivers.add(new ClientDriver(runtime, directory.resolve(runtime.name())));
    }
    JsonNode definition = ApiJson.MAPPER.readTree(PUT_RECORD);
    cluster
        .createAdminClient()
        .sendWrite(ProcedureCall.of("register_procedure", definition), Duration.ofMinutes(1));
  }

  static Map<String, ?> createReceipt(String sku, long quantity) {
    return createReceipt(SITE, sku, quantity);
  }

  static Map<String, ?> createReceipt(String partition, String sku, long quantity) {
    return createCall(
        "receive_stock", Map.of("partition", partition, "sku", sku, "quantity", quantity));
  }

  static Map<String, ?> createPut(String key, Map<String, ?> value) {
    return createCall("put_record", Map.of("partition", SITE, "key", key, "value", value));
  }

  static Map<String, ?> createCall(String procedure, Map<String, ?> arguments) {
    return Map.of("procedure", procedure, "args", arguments);
  }

  /** {@code target} is a site or one of its nodes. */
  Map<String, ?> createOpenCommand(String target, String session, Duration failoverTimeout) {
    List<ClusterNode> nodes = cluster.getNodes(target);
    String token = cluster.issueToken("scanner", nodes.getFirst().site());
    return ClientDriver.createOpenCommand(nodes, token, session, failoverTimeout);
  }

  /** Waits until no node of the first site has the verdict of the scanner's write. */
  void waitUntilExpired(String session, long sequence) {
    for (ClusterNode node : cluster.getNodes(SITE)) {
      HttpRequest request =
          HttpRequest.newBuilder(node.url().resolve("/v1/writes/" + session + "/" + sequence))
              .header("Authorization", "Bearer " + cluster.issueToken("scanner", SITE))
              .build();
      boolean isExpired =
          Polling.waitUntil(
              TIMEOUT,
              () ->
                  cluster
                          .getHttpClient()
                          .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                          .join()
                          .statusCode()
                      == 410);
      assertThat(isExpired).as("expired at %s", node.name()).isTrue();
    }
  }

  /** Waits until every node of the first site has noticed that the site is cut. */
  void waitUntilDisconnected() {
    for (ClusterNode node : cluster.getNodes(SITE)) {
      OxbowClient client =
          new OxbowClient(cluster.createClientOptions(node.name(), cluster.getAdminToken()));
      boolean isDisconnected =
          Polling.waitUntil(TIMEOUT, () -> client.getStatus().details().has("uplink_error"));
      assertThat(isDisconnected).as("%s is disconnected", node.name()).isTrue();
    }
  }

  /** Ends cuts and pauses, restarts killed nodes, and waits until the site is ready. */
  void endFaults() {
    cluster.heal(List.of(SITE, OTHER_SITE, FIRST_NODE, SECOND_NODE, THIRD_NODE));
    cluster.resume(SITE);
    for (String node : List.of(FIRST_NODE, SECOND_NODE, THIRD_NODE)) {
      if (!cluster.getProcessIds().containsKey(node)) {
        cluster.restart(node);
      }
    }
    cluster.waitUntilReady(SITE, TIMEOUT);
  }

  @Override
  public void close() {
    drivers.forEach(ClientDriver::close);
    cluster.close();
  }
}
