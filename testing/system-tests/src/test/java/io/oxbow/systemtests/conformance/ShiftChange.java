package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.FIRST_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.THIRD_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.createCall;
import static io.oxbow.systemtests.conformance.ClientFixture.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.LogFilter;
import io.oxbow.api.WriteBody;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One device's day: it copies 50,000 pallets, loses its network, restarts, reads the copy, queues
 * 100 moves, changes its worker, and reconnects at another node. Each step checks its results.
 */
final class ShiftChange {
  static final int PALLET_COUNT = 50_000;

  private static final String PREFIX = "pallet/shift-";
  private static final int MOVE_COUNT = 100;
  private static final int READ_COUNT = 200;
  private static final int BATCH_SIZE = 1000;
  private static final Duration VERDICT_WAIT = Duration.ofMinutes(1);

  /** The sizes of the response bodies, and the duration of each step. */
  record Figures(long firstBytes, long secondBytes, Map<String, double[]> millisByStep) {}

  private final LocalCluster cluster;
  private final OxbowClient site;
  private int movedCount;

  /** Creates the pallets. */
  ShiftChange(LocalCluster cluster) {
    this.cluster = cluster;
    site =
        new OxbowClient(
            cluster.createClientOptions(SITE, cluster.getAdminToken()).setRequestTimeout(TIMEOUT));
    for (int start = 0; start < PALLET_COUNT; start += BATCH_SIZE) {
      List<WriteBody> writes =
          IntStream.range(start, start + BATCH_SIZE)
              .mapToObj(
                  index ->
                      new Freight(SITE)
                          .createPallet(getPalletId(index), "yard")
                          .toBody("shift-pallets", index + 1, 0))
              .toList();
      boolean isLast = start + BATCH_SIZE == PALLET_COUNT;
      assertThat(site.sendBatch(writes, isLast ? VERDICT_WAIT : Duration.ZERO).results())
          .allMatch(result -> result.error() == null);
    }
  }

  /** {@code name} is the device's session, which must be new. */
  Figures runDay(ClientDriver driver, String name) throws IOException {
    Map<String, double[]> millis = new LinkedHashMap<>();
    String firstWorker = "ana-" + name;
    String token = cluster.issueToken(firstWorker, SITE);
    Map<String, ?> openCopy = createReadCommand("open-copy", SITE, PREFIX, "tentative");
    Map<String, ?> open;
    long firstBytes;
    try (FaultyProxy network = new FaultyProxy(cluster.getNodes(FIRST_NODE), (_, _, _) -> null)) {
      open = createOpenCommand(network, token, name);
      driver.runCommand(open);
      driver.runCommand(openCopy);
      millis.put("first copy", measureCommand(driver, Map.of("command", "refresh-copy")));
      driver.runCommand("await-key");
      firstBytes = network.getDownloadedBytes();
    }

    driver.restartProcess();
    driver.runCommand(open);
    millis.put("open the copy offline", measureCommand(driver, openCopy));
    double[] readMillis = new double[READ_COUNT];
    for (int read = 0; read < READ_COUNT; read++) {
      Map<String, ?> command = createCopyRead(read * (PALLET_COUNT / READ_COUNT));
      readMillis[read] = measureCommand(driver, command)[0];
      assertThat(driver.runCommand(command).at("/records/0/key").asText())
          .isEqualTo(command.get("key"));
    }
    millis.put("read offline", readMillis);
    assertThat(scanCopy(driver)).hasSize(PALLET_COUNT);
    int firstMoved = movedCount;
    movedCount += MOVE_COUNT;
    for (int index = firstMoved; index < movedCount; index++) {
      Map<String, ?> arguments =
          Map.of("partition", SITE, "pallet_id", getPalletId(index), "from", "yard", "to", name);
      driver.runCommand(
          createWriteCommand("submit", List.of(createCall("move_pallet", arguments))));
    }
    assertThat(driver.runCommand(createCopyRead(0)).path("pending_count").asInt())
        .isEqualTo(MOVE_COUNT);
    millis.put("sign out", measureCommand(driver, Map.of("command", "sign-out")));
    String nextToken = cluster.issueToken("bo", SITE);
    driver.runCommand(Map.of("command", "set-token", "token", nextToken));
    assertThat(driver.runFailingCommand(createCopyRead(0))).contains("no node has served the copy");

    // Other scanners have gone on meanwhile.
    String otherPallet = getPalletId(movedCount++);
    long startCsn =
        site.sendWrite(new Freight(SITE).movePallet(otherPallet, "yard", "dock"), VERDICT_WAIT)
            .csn();
    long secondBytes;
    try (FaultyProxy network = new FaultyProxy(cluster.getNodes(THIRD_NODE), (_, _, _) -> null)) {
      driver.runCommand(createOpenCommand(network, nextToken, name));
      long startNanos = System.nanoTime();
      assertThat(Polling.waitUntil(TIMEOUT, () -> driver.runCommand("unsent").asInt() == 0))
          .isTrue();
      millis.put("deliver the moves", new double[] {(System.nanoTime() - startNanos) / 1e6});
      driver.runCommand(openCopy);
      millis.put("resume the copy", measureCommand(driver, Map.of("command", "refresh-copy")));
      // A write after the moves commits after them, and its verdict enters the session token.
      driver.runCommand(createWriteCommand("commit", List.of(createReceipt(name, 1))));
      driver.runCommand("refresh-copy");
      secondBytes = network.getDownloadedBytes();
      checkCopy(scanCopy(driver));
      driver.runCommand("close");
    }
    checkMoves(firstWorker, startCsn, firstMoved);
    return new Figures(firstBytes, secondBytes, millis);
  }

  private void checkCopy(JsonNode records) {
    List<String> expected =
        site.scanRecords(SITE, PREFIX, View.LATEST)
            .map(record -> record.key() + record.value() + record.version())
            .toList();
    List<String> actual =
        records
            .valueStream()
            .map(
                record ->
                    record.path("key").asText() + record.path("value") + record.path("version"))
            .toList();
    assertThat(actual.equals(expected)).as("the copy equals a scan").isTrue();
  }

  private void checkMoves(String worker, long startCsn, int firstMoved) {
    List<String> moves =
        cluster
            .createAdminClient()
            .getLog(startCsn, new LogFilter(SITE, null, null), 10_000, Duration.ZERO)
            .writes()
            .stream()
            .filter(write -> "move_pallet".equals(write.procedure()))
            .map(write -> write.principal() + write.args().path("pallet_id") + write.status())
            .toList();
    assertThat(moves)
        .isEqualTo(
            IntStream.range(firstMoved, firstMoved + MOVE_COUNT)
                .mapToObj(index -> worker + '"' + getPalletId(index) + "\"COMMITTED")
                .toList());
  }

  private static JsonNode scanCopy(ClientDriver driver) {
    return driver
        .runCommand(createReadCommand("scan-copy", SITE, PREFIX, "committed"))
        .path("records");
  }

  private static double[] measureCommand(ClientDriver driver, Map<String, ?> command) {
    JsonNode durations =
        driver.runCommand(Map.of("command", "measure", "count", 1, "measured", command));
    return new double[] {durations.path(0).asDouble()};
  }

  private static Map<String, ?> createOpenCommand(FaultyProxy network, String token, String name) {
    Map<String, Object> command =
        new HashMap<>(
            ClientDriver.createOpenCommand(
                List.of(), token, name, ClientDriver.DEFAULT_FAILOVER_TIMEOUT));
    command.put("node_urls", network.getUrls());
    return command;
  }

  private static Map<String, ?> createCopyRead(int index) {
    return createReadCommand("read-copy", SITE, "pallet/" + getPalletId(index), "tentative");
  }

  private static String getPalletId(int index) {
    return "shift-%05d".formatted(index);
  }
}
