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
import io.oxbow.systemtests.Timings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints each client's latencies. It runs only with {@code -Ptimings}. */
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
          new Operation("write and verdict", 50, createWriteCommand("commit", createReceipts(1))),
          new Operation("verdict look-up", 200, Map.of("command", "look-up")),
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
      for (ClientDriver driver : fixture.drivers) {
        measureOutage(fixture, driver, 1000);
        measureOutage(fixture, driver, 100_000);
        measureRefusals(driver, 1000);
        measureRefusals(driver, 20_000);
      }
      for (int round = 1; round <= LAST_ROUND; round++) {
        measureFailover(fixture, round, "pause", fixture.cluster::pause);
        measureFailover(fixture, round, "kill", fixture.cluster::kill);
      }
    }
  }

  @Test
  void measureShiftChange(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, List.of())) {
      ShiftChange shiftChange = new ShiftChange(fixture.cluster);
      for (int round = 1; round <= LAST_ROUND; round++) {
        for (ClientDriver driver : fixture.drivers) {
          String name = driver.getRuntime() + "-" + round;
          ShiftChange.Figures figures = shiftChange.runDay(driver, name);
          figures
              .millisByStep()
              .forEach((step, millis) -> Timings.printDurations(name + " " + step, millis));
          System.out.printf(
              "%s downloads | first %d bytes | second %d bytes%n",
              name, figures.firstBytes(), figures.secondBytes());
        }
      }
      ClientDriver scanner = fixture.drivers.getFirst();
      openSession(fixture, scanner);
      for (int round = 0; round <= LAST_ROUND; round++) {
        measureBesideDownloads(fixture, scanner, round, 0);
        measureBesideDownloads(fixture, scanner, round, 20);
      }
    }
  }

  /**
   * Measures a scanner's calls while {@code deviceCount} devices copy all pallets again and again.
   */
  private static void measureBesideDownloads(
      ClientFixture fixture, ClientDriver scanner, int round, int deviceCount) {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    AtomicLong byteCount = new AtomicLong();
    String name = " beside %d downloads, round %d".formatted(deviceCount, round);
    long startNanos = System.nanoTime();
    try (ExecutorService devices = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < deviceCount; index++) {
        String token = fixture.cluster.issueToken("device-" + index, SITE);
        devices.execute(() -> downloadCopies(fixture, token, isRunning, byteCount));
      }
      try {
        measureCommand(
            scanner, "write" + name, 1000, createWriteCommand("write", createReceipts(1)));
        measureCommand(
            scanner, "read" + name, 3000, createReadCommand("read", SITE, "stock/0", "tentative"));
      } finally {
        isRunning.set(false);
      }
    }
    System.out.printf(
        "rate%s | %d MB/s%n", name, 1000 * byteCount.get() / (System.nanoTime() - startNanos));
  }

  private static void downloadCopies(
      ClientFixture fixture, String token, AtomicBoolean isRunning, AtomicLong byteCount) {
    URI node = fixture.cluster.getNodes(FIRST_NODE).getFirst().url();
    for (String after = ""; isRunning.get(); ) {
      HttpRequest request =
          HttpRequest.newBuilder(node.resolve("/v1/copy/" + SITE + "?prefix=pallet/" + after))
              .header("Authorization", "Bearer " + token)
              .build();
      String page =
          fixture.cluster.getHttpClient().sendAsync(request, BodyHandlers.ofString()).join().body();
      byteCount.addAndGet(page.length());
      // Parsing the entries would cost the benchmark more than the node.
      String end = page.substring(page.lastIndexOf("\"current\":"));
      after = end.contains(":true") ? "" : "&after=" + end.split("\"", -1)[5];
    }
  }

  private static void measureOutage(ClientFixture fixture, ClientDriver driver, int writeCount) {
    String size = ", outbox of %,d".formatted(writeCount);
    Map<String, ?> batch = createWriteCommand("write", createReceipts(100));
    Map<String, ?> write = createWriteCommand("write", createReceipts(1));
    fixture.cluster.cut(SITE);
    measureCommand(driver, "batch of 100" + size, writeCount / 100, batch);
    measureCommand(driver, "write" + size, 100, write);
    measureCommand(driver, "open" + size, 1, createOpenCommand(fixture, driver));
    measureCommand(driver, "first write after open" + size, 1, write);
    fixture.cluster.heal(SITE);
    measureCommand(driver, "all verdicts after healing" + size, 1, Map.of("command", "drain"));
    checkAllCommitted(driver);
  }

  /** The node refuses every hundredth write, for its quantity of 0. */
  private static void measureRefusals(ClientDriver driver, int writeCount) {
    List<?> calls =
        IntStream.range(0, writeCount)
            .mapToObj(index -> createReceipt("refusals", index % 100))
            .toList();
    String name = "batch of %,d with 1%% refused".formatted(writeCount);
    measureCommand(driver, name, 1, createWriteCommand("write", calls));
    driver.runCommand("drain");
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
    driver.runCommand(createOpenCommand(fixture, driver));
  }

  private static Map<String, ?> createOpenCommand(ClientFixture fixture, ClientDriver driver) {
    return fixture.createOpenCommand(SITE, driver.getRuntime().name(), DEFAULT_FAILOVER_TIMEOUT);
  }

  private static void measureOperation(int round, ClientDriver driver, Operation operation) {
    measureCommand(
        driver, operation.name() + ", round " + round, operation.count(), operation.command());
    checkAllCommitted(driver);
  }

  private static void measureCommand(
      ClientDriver driver, String name, int count, Map<String, ?> command) {
    JsonNode durations =
        driver.runCommand(Map.of("command", "measure", "count", count, "measured", command));
    Timings.printDurations(
        driver.getRuntime() + " " + name,
        durations.valueStream().mapToDouble(JsonNode::asDouble).toArray());
  }

  private static void checkAllCommitted(ClientDriver driver) {
    assertThat(driver.runCommand("drain")).allMatch(event -> event.asText().endsWith(" committed"));
  }

  private static List<?> createReceipts(int count) {
    return IntStream.range(0, count)
        .mapToObj(sku -> createReceipt(String.valueOf(sku), 1))
        .toList();
  }
}
