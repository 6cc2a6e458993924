package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster with one site, and a driver for each installed client runtime. */
final class ClientFixture implements AutoCloseable {
  static final String SITE = "site-001";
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
        new ClusterOptions(directory.resolve("cluster"), 1)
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
    return createCall("receive_stock", Map.of("partition", SITE, "sku", sku, "quantity", quantity));
  }

  static Map<String, ?> createPut(String key, Map<String, ?> value) {
    return createCall("put_record", Map.of("partition", SITE, "key", key, "value", value));
  }

  static Map<String, ?> createCall(String procedure, Map<String, ?> arguments) {
    return Map.of("procedure", procedure, "args", arguments);
  }

  /** {@code target} is the site or one of its nodes. */
  Map<String, ?> createOpenCommand(String target, String session, Duration failoverTimeout) {
    return ClientDriver.createOpenCommand(
        cluster.getNodes(target), cluster.issueToken("scanner", SITE), session, failoverTimeout);
  }

  /** Ends cuts and pauses, restarts killed nodes, and waits until the site is ready. */
  void endFaults() {
    cluster.heal(List.of(SITE, FIRST_NODE, SECOND_NODE, THIRD_NODE));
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
