package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ApiJson;
import io.oxbow.api.ChangesReply;
import io.oxbow.api.WriteBody;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.ProbedStatus;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times HTTP requests and {@code ./oxbow} commands on a small and on a large data set. It runs only
 * with {@code -Ptimings}; see journal/interfaces.md.
 */
class InterfaceBenchmark {
  private static final int LARGE_RECORD_COUNT = Integer.getInteger("oxbow.records", 3_000_000);
  private static final int LARGE_TAIL_LENGTH = Integer.getInteger("oxbow.tail", 400_000);
  private static final int SIZE_RATIO = 100;
  private static final int REQUEST_COUNT = 200;
  private static final int COMMAND_COUNT = 5;
  private static final int BATCH_SIZE = 1000;
  private static final String SITE = "site-001";

  private final Random random = new Random();
  @TempDir private Path directory;
  private LocalCluster cluster;
  private String session = "warm-up";
  private long lastSequence;

  @Test
  void measureInterfaces() throws Exception {
    runLauncher("--version");
    measureCommand("cluster start", 1, "cluster start --sites 1 --base-port 0");
    cluster = LocalCluster.attach(directory.resolve("cluster"));
    try {
      List<String> copies = List.of("one", "copy-global", "copy-region-01");
      cluster
          .createAdminClient()
          .sendWrite(
              ProcedureCall.of(
                  "put_site",
                  Map.of(
                      "site",
                      "imports",
                      "subscriptions",
                      List.of(),
                      "writable_partitions",
                      copies)),
              Duration.ofSeconds(60));
      measureShortCommands();
      for (int index = 0; index < 10 * REQUEST_COUNT; index++) {
        sendWrites(10, "");
        fetchBody("/v1/records/" + SITE + "?limit=10");
      }
      measureRecords("global", LARGE_RECORD_COUNT / SIZE_RATIO);
      measureRecords("region-01", LARGE_RECORD_COUNT);
      measureTail(LARGE_TAIL_LENGTH / SIZE_RATIO);
      measureTail(LARGE_TAIL_LENGTH);
      measureCommand("cluster stop", 1, "cluster stop");
      measureCommand("cluster start with all data", 1, "cluster start");
    } finally {
      cluster.stop();
      cluster.close();
    }
  }

  private void measureShortCommands() throws Exception {
    String write = "write receive_stock partition=site-001 sku=A quantity=1 --site site-001";
    measureCommand("--version", COMMAND_COUNT, "--version");
    measureCommand("write", COMMAND_COUNT, write);
    measureCommand("write --wait", COMMAND_COUNT, write + " --wait 60s");
    measureCommand("write, repeated", COMMAND_COUNT, write + " --session cli --sequence 1");
    measureCommand("verdict", COMMAND_COUNT, "verdict cli 1 --site site-001");
    measureCommand("get", COMMAND_COUNT, "get site-001 stock/A --site site-001");
    measureCommand("scan of 1", COMMAND_COUNT, "scan site-001 --site site-001");
    measureCommand("cluster status", COMMAND_COUNT, "cluster status");
    measureCommand("fault heal", COMMAND_COUNT, "fault heal site-001");
    measureCommand("export of 1", COMMAND_COUNT, "export site-001 --output one.jsonl");
    measureCommand("import of 1", 1, "import one.jsonl --partition one");
  }

  private void measureRecords(String partition, int recordCount) throws Exception {
    String size = ", %,d records".formatted(recordCount);
    Stream<String> rows = IntStream.range(0, recordCount).mapToObj(this::formatStockRow);
    Files.write(
        directory.resolve("stock.csv"),
        Stream.concat(Stream.of("sku,available,description,bin"), rows).toList());
    long firstCsn = getCommittedCsn();
    measureCommand(
        "import CSV" + size,
        1,
        "import stock.csv --key stock/{sku} --type available=integer --partition " + partition);
    Timings.measure("site current after import" + size, 1, this::waitUntilSiteIsCurrent);
    measureCommand("export CSV" + size, 1, "export " + partition + " --output export.csv");
    measureCommand("export JSONL" + size, 1, "export " + partition + " --output export.jsonl");
    try (Stream<String> lines = Files.lines(directory.resolve("export.jsonl"))) {
      assertThat(lines.count()).isEqualTo(recordCount);
    }
    measureCommand("import JSONL" + size, 1, "import export.jsonl --partition copy-" + partition);
    measureCommand("backup" + size, 1, "admin backup backup-" + partition + " --node hq-2");
    measureCommand("scan of 10,000" + size, 3, "scan " + partition + " --limit 10000");

    String path = "/v1/records/" + partition;
    IntFunction<String> key = bound -> "stock/" + formatSku(random.nextInt(bound));
    Timings.measure(
        "HTTP read" + size, REQUEST_COUNT, () -> fetchBody(path + "/" + key.apply(recordCount)));
    Timings.measure(
        "HTTP read latest" + size,
        REQUEST_COUNT,
        () -> fetchBody(path + "/" + key.apply(recordCount) + "?view=latest"));
    for (int limit : List.of(10, 10_000)) {
      Timings.measure(
          "HTTP scan of %,d%s".formatted(limit, size),
          limit > BATCH_SIZE ? 10 : REQUEST_COUNT,
          () -> fetchBody(path + "?limit=" + limit + "&after=" + key.apply(recordCount)));
    }
    long lastCsn = getCommittedCsn();
    Timings.measure(
        "Java change feed" + size,
        1,
        () -> assertThat(countChanges(partition, firstCsn, lastCsn)).isEqualTo(recordCount));
    Timings.measure(
        "Java change feed of an idle partition" + size,
        1,
        () -> assertThat(countChanges(SITE, firstCsn, lastCsn)).isZero());
  }

  /** All writes of the tail are of one session, and each creates a record. */
  private void measureTail(int tailLength) throws Exception {
    String size = ", tail of %,d".formatted(tailLength);
    session = "tail-" + tailLength;
    lastSequence = 0;
    cluster.cut(SITE);
    Timings.measure(
        "HTTP batch of 1,000" + size, tailLength / BATCH_SIZE, () -> sendWrites(BATCH_SIZE, ""));
    Timings.measure("HTTP write" + size, REQUEST_COUNT, () -> sendWrites(1, ""));
    String prefix = "stock/" + session + "-";
    String records = "/v1/records/" + SITE;
    String verdicts = "/v1/sessions/" + session + "/verdicts";
    Timings.Operation lookUp =
        () -> fetchBody("/v1/writes/" + session + "/" + (1 + random.nextInt(tailLength)));
    Timings.measure(
        "HTTP tentative read" + size,
        REQUEST_COUNT,
        () -> fetchBody(records + "/" + prefix + (1 + random.nextInt(tailLength))));
    Timings.measure(
        "HTTP tentative scan of 10" + size,
        REQUEST_COUNT,
        () -> fetchBody(records + "?limit=10&after=" + prefix + random.nextInt(tailLength)));
    Timings.measure("HTTP prediction look-up" + size, REQUEST_COUNT, lookUp);
    Timings.measure("HTTP session state" + size, 20, () -> fetchBody("/v1/sessions/" + session));
    Timings.measure(
        "restart of the site" + size,
        1,
        () -> {
          cluster.restart(SITE);
          cluster.waitUntilReady(SITE, TIMEOUT);
        });
    cluster.heal(SITE);
    Timings.measure("heal" + size, 1, this::waitUntilSiteIsCurrent);
    Timings.measure("HTTP verdict look-up" + size, REQUEST_COUNT, lookUp);
    Timings.measure(
        "HTTP page of 1,000 verdicts" + size,
        20,
        () -> fetchBody(verdicts + "?after=" + random.nextInt(tailLength - BATCH_SIZE)));
    Timings.measure("HTTP stream of all verdicts" + size, 1, () -> readVerdictStream(verdicts));
    Timings.measure(
        "HTTP write and verdict" + size, REQUEST_COUNT, () -> sendWrites(1, "?wait_ms=60000"));
  }

  private String formatStockRow(int index) {
    return "%s,%d,Item %x,B-%d"
        .formatted(formatSku(index), random.nextInt(5000), random.nextLong(), random.nextInt(900));
  }

  /** Multiplication by an odd number is a permutation, so the SKUs are distinct and unsorted. */
  private static String formatSku(int index) {
    return "S" + Integer.toHexString(index * 0x9E3779B1);
  }

  private long countChanges(String partition, long firstCsn, long lastCsn) {
    OxbowClient client = cluster.createAdminClient();
    long changeCount = 0;
    for (long csn = firstCsn; csn < lastCsn; ) {
      ChangesReply page = client.getChanges(partition, csn, Duration.ZERO);
      changeCount += page.changes().size();
      csn = page.toCsn();
    }
    return changeCount;
  }

  private long getCommittedCsn() {
    return cluster.getStatus("hq").stream().mapToLong(ProbedStatus::csn).max().orElseThrow();
  }

  private void waitUntilSiteIsCurrent() {
    long csn = getCommittedCsn();
    waitUntil(
        "the site is current",
        () ->
            cluster.getStatus(SITE).stream()
                .allMatch(node -> node.csn() >= csn && node.tentativeCount() == 0));
  }

  private void sendWrites(int count, String query) throws IOException, InterruptedException {
    List<WriteBody> writes = new ArrayList<>();
    while (writes.size() < count) {
      String sku = session + "-" + ++lastSequence;
      writes.add(new Freight(SITE).receiveStock(sku, 1).toBody(session, lastSequence, 0));
    }
    byte[] body =
        ApiJson.MAPPER.writeValueAsBytes(count == 1 ? writes.getFirst() : Map.of("writes", writes));
    String path = count == 1 ? "/v1/writes" : "/v1/writes/batch";
    assertThat(sendRequest(createRequest(path + query).POST(BodyPublishers.ofByteArray(body))))
        .doesNotContain("\"error\"");
  }

  private void readVerdictStream(String path) throws IOException, InterruptedException {
    HttpRequest request = createRequest(path).header("Accept", "text/event-stream").build();
    try (Stream<String> lines =
        cluster.getHttpClient().send(request, BodyHandlers.ofLines()).body()) {
      assertThat(lines.filter("event: verdict"::equals).limit(lastSequence).count())
          .isEqualTo(lastSequence);
    }
  }

  private void fetchBody(String path) throws IOException, InterruptedException {
    sendRequest(createRequest(path));
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(cluster.getNodes(SITE).getFirst().url().resolve(path))
        .version(HttpClient.Version.HTTP_1_1)
        .header("Authorization", "Bearer " + cluster.getAdminToken());
  }

  private String sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response =
        cluster.getHttpClient().send(request.build(), BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response::body).isLessThan(300);
    return response.body();
  }

  private void measureCommand(String name, int count, String arguments) throws Exception {
    Timings.measure("CLI " + name, count, () -> runLauncher(arguments));
  }

  private void runLauncher(String arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(Path.of("../../oxbow").toAbsolutePath().toString());
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().put("OXBOW_DIR", "cluster");
    Commands.Result result = Commands.runProcess(builder);
    assertThat(result.exitCode()).as(result::output).isZero();
  }
}
