package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.DEFAULT_FAILOVER_TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.FIRST_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.createPut;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints each client's latencies. It runs only with {@code -Dtest=ClientBenchmark}. */
class ClientBenchmark {
  /** Round 0 is the warm-up. */
  private static final int LAST_ROUND = 3;

  private record Operation(String name, int count, Map<String, ?> command) {}

  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation("write", 300, createWriteCommand("write", createReceipts(1))),
          new Operation(
              "write 16 KB",
              100,
              createWriteCommand(
                  "write", List.of(createPut("large", Map.of("text", "x".repeat(16_000)))))),
          new Operation("batch of 100", 20, createWriteCommand("write", createReceipts(100))),
          new Operation("batch of 10,000", 2, createWriteCommand("write", createReceipts(10_000))),
          new Operation("read", 500, createReadCommand("read", SITE, "stock/0", "tentative")),
          new Operation("read 16 KB", 200, createReadCommand("read", SITE, "large", "tentative")),
          new Operation(
              "scan of 10,000", 5, createReadCommand("scan", SITE, "stock/", "tentative")));

  @Test
  void measureClients(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, List.of())) {
      for (int round = 0; round <= LAST_ROUND; round++) {
        for (ClientDriver driver : fixture.drivers) {
          openSession(fixture, driver);
          for (Operation operation : OPERATIONS) {
            measureOperation(round, driver, operation);
          }
        }
      }
      for (int round = 1; round <= LAST_ROUND; round++) {
        measureFailover(fixture, round, "pause", fixture.cluster::pause);
        measureFailover(fixture, round, "kill", fixture.cluster::kill);
      }
    }
  }

  /** Each client has a fault of its own, so that none gains from the peers having noticed it. */
  private static void measureFailover(
      ClientFixture fixture, int round, String name, Consumer<String> fault) {
    Map<String, ?> write = createWriteCommand("write", createReceipts(1));
    for (ClientDriver driver : fixture.drivers) {
      openSession(fixture, driver);
      driver.runCommand(write);
      driver.runCommand("drain");
      fault.accept(FIRST_NODE);
      measureOperation(round, driver, new Operation("write after " + name, 1, write));
      fixture.endFaults();
    }
  }

  private static void openSession(ClientFixture fixture, ClientDriver driver) {
    driver.runCommand(
        fixture.createOpenCommand(SITE, driver.getRuntime().name(), DEFAULT_FAILOVER_TIMEOUT));
  }

  private static void measureOperation(int round, ClientDriver driver, Operation operation) {
    double[] millis =
        driver
            .runCommand(
                Map.of(
                    "command",
                    "measure",
                    "count",
                    operation.count(),
                    "measured",
                    operation.command()))
            .valueStream()
            .mapToDouble(JsonNode::asDouble)
            .sorted()
            .toArray();
    assertThat(driver.runCommand("drain")).allMatch(event -> event.asText().endsWith(" committed"));
    System.out.printf(
        "round %d | %s | %s | median %.2f ms | max %.2f ms%n",
        round,
        driver.getRuntime(),
        operation.name(),
        millis[millis.length / 2],
        millis[millis.length - 1]);
  }

  private static List<?> createReceipts(int count) {
    return IntStream.range(0, count)
        .mapToObj(sku -> createReceipt(String.valueOf(sku), 1))
        .toList();
  }
}
