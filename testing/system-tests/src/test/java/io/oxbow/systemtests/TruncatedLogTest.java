package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteReply;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * One site stays offline until the logs are truncated, and returns by a snapshot whose transfer is
 * interrupted in every way. A scanner there writes throughout, with no outbox.
 */
@Timeout(900)
class TruncatedLogTest {
  private static final String ONLINE_SITE = "site-001";
  private static final String OFFLINE_SITE = "site-002";
  private static final String SESSION = "scanner";
  private static final String STOCK_KEY = "stock/A100";
  private static final int RETENTION_BYTES = 64 << 10;

  /** The retention, a segment that is being filled, and one that is partly expired. */
  private static final long MAX_LOG_BYTES = 4L * RETENTION_BYTES;

  private static final List<String> LOG_DIRECTORIES =
      List.of("raft", "feed", "commit-log", "tentative-log");
  private static final int RECORD_BYTES = 1000;
  private static final int RECORDS_PER_WRITE = 16;
  private static final int LIVE_KEY_COUNT = 64;
  private static final int NEW_RECORD_COUNT = 2048;

  /** The new records would take over two minutes, so the transfer outlasts every fault. */
  private static final long SLOW_BITS_PER_SECOND = 128_000;

  private static final long PROGRESS_BYTES = 16 << 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, String> expectedRecords = new TreeMap<>();
  private final Map<String, OxbowClient> adminClients = new HashMap<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean stopping;
  private Future<?> scanner;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.start(
            TestClusters.createOptions(directory, 2)
                .putSetting("log.retention_bytes", Integer.toString(RETENTION_BYTES))
                .putSetting("log.catch_up_bytes", Integer.toString(RETENTION_BYTES))
                .putSetting("consensus.retention_bytes", Integer.toString(RETENTION_BYTES))
                .putSetting("consensus.segment_bytes", Integer.toString(RETENTION_BYTES / 2))
                .putSetting("consensus.marker_interval_entries", "16")
                .putSetting("pipeline.generation_millis", "200")
                .putSetting("pipeline.durable_millis", "400")
                .putSetting("snapshot.chunk_bytes", "4096")
                .putSetting("snapshot.staging_sync_bytes", "8192"));
  }

  @AfterEach
  void stopCluster() {
    executor.shutdownNow();
    cluster.close();
  }

  @Test
  void offlineSiteReturnsBySnapshotThroughFaults() throws Exception {
    waitUntilCurrent(putRecords("deleted/", LIVE_KEY_COUNT, false));
    scanner = executor.submit(this::writeUntilStopped);
    cutWithWritesInFlight();

    putRecords("deleted/", LIVE_KEY_COUNT, true);
    checkThatLogsLevelOff();
    putRecords("new/", NEW_RECORD_COUNT, false);
    waitUntilTruncatedPast(getCsn(OFFLINE_SITE));
    checkTail();

    cluster.throttle(OFFLINE_SITE, SLOW_BITS_PER_SECOND);
    cluster.heal(OFFLINE_SITE);
    interruptTransfer();
    cluster.clearLinkFaults(OFFLINE_SITE);
    waitUntilCurrent(getCsn(ONLINE_SITE));
    checkTail();

    stopping = true;
    scanner.get();
    checkVerdictsAndRecords();
  }

  /** Cuts until a cut drops a verdict. One that meets a stalled scanner has none to drop. */
  private void cutWithWritesInFlight() throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    long droppedCount = cutDelayedLink();
    while (droppedCount == 0 && System.nanoTime() < deadlineNanos) {
      cluster.heal(OFFLINE_SITE);
      droppedCount = cutDelayedLink();
    }
    assertThat(droppedCount).isPositive();
    printEvidence("%d committed writes lack verdicts at the cut", droppedCount);
  }

  /**
   * The delay leaves writes that have committed. Returns how many of their verdicts are dropped.
   */
  private long cutDelayedLink() throws Exception {
    cluster.delay(OFFLINE_SITE, Duration.ofSeconds(1));
    long delayedCount = acknowledgedCount.get();
    waitUntil("delayed writes commit", () -> readStock("hq", View.COMMITTED) > delayedCount + 20);
    cluster.cut(OFFLINE_SITE);
    cluster.delay(OFFLINE_SITE, Duration.ZERO);
    waitForAcknowledgements();
    return readStock("hq", View.COMMITTED) - readStock(OFFLINE_SITE, View.COMMITTED);
  }

  /** Overwrites a fixed set of records, each time with four times the limit on a log's size. */
  private void checkThatLogsLevelOff() {
    for (int round = 1; round <= 3; round++) {
      for (long bytes = 0; bytes < 4 * MAX_LOG_BYTES; bytes += LIVE_KEY_COUNT * RECORD_BYTES) {
        putRecords("live/", LIVE_KEY_COUNT, false);
      }
      // Truncation is periodic, and the Raft log's follows further entries.
      waitUntil(
          "every log shrinks to " + MAX_LOG_BYTES + " bytes",
          () -> {
            putRecords("live/", 1, false);
            return measureLargestLogs().values().stream().allMatch(size -> size <= MAX_LOG_BYTES);
          });
      printEvidence(
          "largest logs after %d bytes: %s", round * 4L * MAX_LOG_BYTES, measureLargestLogs());
    }
  }

  private void interruptTransfer() throws Exception {
    long offlineCsn = getCsn(OFFLINE_SITE + "-a");
    waitForProgress("the start");

    cluster.cut(OFFLINE_SITE);
    waitUntil(
        "the transfer stops",
        () ->
            listNodes(OFFLINE_SITE).stream()
                .noneMatch(node -> hasFlag(node, "receiving_snapshot")));
    cluster.heal(OFFLINE_SITE);
    waitForProgress("a link cut");
    assertThat(sumMetric(OFFLINE_SITE, "snapshot_resumed_rounds")).isPositive();

    String sender = findSender();
    cluster.kill(sender);
    waitForProgress("the death of the sender " + sender);
    cluster.restart(sender);
    cluster.waitUntilReady("hq", TIMEOUT);

    String receiver = findReceiver();
    cluster.restart(receiver);
    cluster.waitUntilReady(OFFLINE_SITE, TIMEOUT);
    waitForProgress("the crash of the receiver " + receiver);
    waitUntil("it resumes", () -> sumMetric(receiver, "snapshot_resumed_rounds") > 0);

    // The deletions are newer than every view that has been sent from.
    waitUntilTruncatedPast(putRecords("new/", LIVE_KEY_COUNT, true));
    waitForProgress("a second truncation");
    for (String node : listNodes(OFFLINE_SITE)) {
      assertThat(getCsn(node)).as("CSN of %s during the transfer", node).isEqualTo(offlineCsn);
    }
  }

  private void waitForProgress(String event) throws Exception {
    long expectedBytes = sumMetric("hq", "snapshot_sent_bytes") + PROGRESS_BYTES;
    Map<String, Long> initialBytes = new HashMap<>();
    for (String node : listNodes(OFFLINE_SITE)) {
      initialBytes.put(node, sumMetric(node, "snapshot_received_bytes"));
    }
    waitUntil(
        "the transfer goes on after " + event,
        () ->
            sumMetric("hq", "snapshot_sent_bytes") > expectedBytes
                && initialBytes.entrySet().stream()
                    .anyMatch(
                        initial ->
                            sumMetric(initial.getKey(), "snapshot_received_bytes")
                                > initial.getValue() + PROGRESS_BYTES));
    checkTail();
    printEvidence("progress after %s; %d writes acknowledged", event, acknowledgedCount.get());
  }

  /** Checks that the site takes writes, and that its view has all that it acknowledged. */
  private void checkTail() throws Exception {
    waitForAcknowledgements();
    long expectedCount = acknowledgedCount.get();
    for (String node : listNodes(OFFLINE_SITE)) {
      waitUntil(node + " has every write", () -> readStock(node, View.TENTATIVE) >= expectedCount);
      assertThat(readStock(node, View.TENTATIVE)).isLessThanOrEqualTo(acknowledgedCount.get() + 1);
    }
  }

  private void checkVerdictsAndRecords() {
    OxbowClient client = TestClusters.createScannerClient(cluster, OFFLINE_SITE);
    long lastCsn = 0;
    for (long sequence = 1; sequence <= acknowledgedCount.get(); sequence++) {
      WriteReply verdict = client.getWrite(SESSION, sequence, Duration.ofSeconds(60)).orElseThrow();
      assertThat(verdict.status()).as("write %d", sequence).isEqualTo(WriteReply.Status.COMMITTED);
      assertThat(verdict.csn()).isGreaterThan(lastCsn);
      lastCsn = verdict.csn();
    }
    waitUntilCurrent(Math.max(lastCsn, getCsn(ONLINE_SITE)));
    for (String node : listNodes(OFFLINE_SITE)) {
      assertThat(readStock(node, View.COMMITTED)).isEqualTo(acknowledgedCount.get());
      Map<String, String> records =
          getAdminClient(node)
              .scanRecords("global", "", View.COMMITTED)
              .collect(
                  Collectors.toMap(
                      RecordReply::key, record -> record.value().get("data").asText()));
      assertThat(records.keySet()).as(node).isEqualTo(expectedRecords.keySet());
      assertThat(records.equals(expectedRecords)).as("values at %s", node).isTrue();
    }
    printEvidence(
        "%d verdicts and %d records match", acknowledgedCount.get(), expectedRecords.size());
  }

  private Void writeUntilStopped() throws InterruptedException {
    OxbowClient client = TestClusters.createScannerClient(cluster, OFFLINE_SITE);
    ProcedureCall receipt = new Freight(OFFLINE_SITE).receiveStock("A100", 1);
    while (!stopping) {
      client.sendWrite(receipt.toBody(SESSION, acknowledgedCount.get() + 1, 0), Duration.ZERO);
      acknowledgedCount.incrementAndGet();
      Thread.sleep(50);
    }
    return null;
  }

  private void waitForAcknowledgements() throws Exception {
    long expectedCount = acknowledgedCount.get() + 3;
    waitUntil(
        "writes are acknowledged",
        () -> acknowledgedCount.get() >= expectedCount || scanner.isDone());
    if (scanner.isDone()) {
      scanner.get();
    }
  }

  /** Puts or deletes records in {@code global} at the online site, and returns the last CSN. */
  private long putRecords(String prefix, int count, boolean isDeletion) {
    long csn = 0;
    for (int start = 0; start < count; start += RECORDS_PER_WRITE) {
      Map<String, Object> records = new HashMap<>();
      for (int index = start; index < Math.min(count, start + RECORDS_PER_WRITE); index++) {
        byte[] data = new byte[RECORD_BYTES];
        random.nextBytes(data);
        String text = isDeletion ? null : Base64.getEncoder().encodeToString(data);
        expectedRecords.compute(prefix + index, (_, _) -> text);
        records.put(prefix + index, text == null ? null : Map.of("data", text));
      }
      ProcedureCall call =
          ProcedureCall.of("put_records", Map.of("partition", "global", "records", records));
      WriteReply verdict = getAdminClient(ONLINE_SITE).sendWrite(call, Duration.ofSeconds(60));
      assertThat(verdict.status()).isEqualTo(WriteReply.Status.COMMITTED);
      csn = verdict.csn();
    }
    return csn;
  }

  private void waitUntilTruncatedPast(long csn) {
    waitUntil(
        "the commit group's logs start after CSN " + csn,
        () -> {
          putRecords("live/", RECORDS_PER_WRITE, false);
          return listNodes("hq").stream()
              .allMatch(node -> getDetail(node, "log_start_csn").asLong() > csn);
        });
  }

  private void waitUntilCurrent(long csn) {
    waitUntil(
        "all nodes reach CSN " + csn,
        () -> cluster.getStatus().stream().allMatch(node -> node.ready() && node.csn() >= csn));
  }

  /** Returns the most disk use of each kind of log, apart from the offline site's tail. */
  private Map<String, Long> measureLargestLogs() {
    Map<String, Long> sizes = new TreeMap<>();
    for (ClusterNode node : cluster.getNodes()) {
      for (String name : LOG_DIRECTORIES) {
        if (!node.site().equals(OFFLINE_SITE) || !name.equals("tentative-log")) {
          sizes.merge(name, measureFiles(node.dataDirectory().resolve(name).toFile()), Math::max);
        }
      }
    }
    assertThat(sizes.values()).allMatch(size -> size > 0);
    return sizes;
  }

  private static long measureFiles(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(TruncatedLogTest::measureFiles).sum();
  }

  private String findSender() {
    Map<String, Long> initialBytes = new HashMap<>();
    listNodes("hq").forEach(node -> initialBytes.put(node, sumMetric(node, "snapshot_sent_bytes")));
    return waitForNode(
        "hq", node -> sumMetric(node, "snapshot_sent_bytes") > initialBytes.get(node));
  }

  private String findReceiver() {
    return waitForNode(OFFLINE_SITE, node -> hasFlag(node, "has_uplink"));
  }

  private String waitForNode(String target, Predicate<String> isMatch) {
    List<String> matches = new ArrayList<>();
    waitUntil(
        "a node of " + target + " takes part in the transfer",
        () -> matches.addAll(listNodes(target).stream().filter(isMatch).toList()));
    return matches.getFirst();
  }

  private List<String> listNodes(String target) {
    return cluster.getNodes(target).stream().map(ClusterNode::name).toList();
  }

  private long readStock(String target, View view) {
    return getAdminClient(target)
        .getRecord(OFFLINE_SITE, STOCK_KEY, view)
        .map(record -> record.value().get("available").asLong())
        .orElse(0L);
  }

  private long getCsn(String target) {
    return getAdminClient(target).getStatus().csn();
  }

  private boolean hasFlag(String node, String name) {
    return getDetail(node, name).asBoolean();
  }

  private JsonNode getDetail(String node, String name) {
    return getAdminClient(node).getStatus().details().required(name);
  }

  private OxbowClient getAdminClient(String target) {
    return adminClients.computeIfAbsent(
        target,
        _ ->
            new OxbowClient(
                cluster
                    .createClientOptions(target, cluster.getAdminToken())
                    .setRequestTimeout(TIMEOUT)));
  }

  /** Adds up a counter of the target's running nodes. */
  private long sumMetric(String target, String name) {
    Map<String, Long> processIds = cluster.getProcessIds();
    return cluster.getNodes(target).stream()
        .filter(node -> processIds.containsKey(node.name()))
        .flatMap(node -> fetchMetrics(node).lines())
        .filter(line -> line.startsWith("oxbow_" + name))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private String fetchMetrics(ClusterNode node) {
    HttpRequest request =
        HttpRequest.newBuilder(node.url().resolve("/metrics"))
            .header("Authorization", "Bearer " + cluster.getAdminToken())
            .build();
    try {
      return cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while fetching metrics of " + node.name(), e);
    }
  }

  @FormatMethod
  private static void printEvidence(String template, Object... values) {
    System.out.println(template.formatted(values));
  }
}
