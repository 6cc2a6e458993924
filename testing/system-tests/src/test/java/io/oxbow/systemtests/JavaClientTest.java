package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.DryRunReply;
import io.oxbow.api.Problem;
import io.oxbow.api.Reason;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.RecordWatch;
import io.oxbow.client.RefusedException;
import io.oxbow.client.Session;
import io.oxbow.client.SessionListener;
import io.oxbow.client.SubmittedWrite;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class JavaClientTest implements SessionListener {
  private static final String SITE = "site-001";
  private static final Freight FREIGHT = new Freight(SITE);
  private static final Duration VERDICT_WAIT = Duration.ofMinutes(1);

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  /** The session, and the SKU, of one test. */
  private final String name = UUID.randomUUID().toString();

  private final OxbowClient client = TestClusters.createScannerClient(cluster, SITE);
  private final List<String> events = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void startCluster() {
    cluster = ClassArchive.startCluster(TestClusters.createOptions(directory, 1).enableOwners());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void endFaults() {
    cluster.heal(List.of(SITE, SITE + "-a", SITE + "-b"));
    cluster.resume(SITE);
    cluster.waitUntilReady(SITE, TIMEOUT);
  }

  @Test
  void failsOverFromPausedAndKilledNodes() throws Exception {
    try (Session session = openSession()) {
      acknowledgeReceipt(session, 1);
      cluster.pause(SITE + "-a");
      acknowledgeReceipt(session, 2);
      cluster.resume(SITE + "-a");
      cluster.restart(SITE + "-b");
      acknowledgeReceipt(session, 3);
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }
    assertThat(events).containsExactly("1 COMMITTED", "2 COMMITTED", "3 COMMITTED");
    assertThat(readAvailable(client, View.LATEST)).isEqualTo(3);
  }

  @Test
  void refusedWritesBlockNothing() throws Exception {
    try (Session session = openSession()) {
      List<SubmittedWrite> writes =
          session.submitWrites(
              List.of(
                  FREIGHT.receiveStock(name, 0),
                  FREIGHT.receiveStock(name, 10).withDependency(1),
                  new Freight("site-002").receiveStock(name, 100),
                  FREIGHT.receiveStock("x".repeat(5 << 20), 1),
                  FREIGHT.receiveStock(name, 1)));
      assertThatThrownBy(() -> writes.getFirst().awaitVerdict(TIMEOUT))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("args.quantity");
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }
    assertThat(events)
        .containsExactlyInAnyOrder(
            "1 invalid", "2 dependency_rejected", "3 forbidden", "4 too_large", "5 COMMITTED");
    assertThat(readAvailable(client, View.LATEST)).isEqualTo(1);
  }

  @Test
  void oversizedHeadersDiscardNoWrite() throws Exception {
    String validToken = cluster.issueToken("scanner", SITE);
    AtomicReference<String> token = new AtomicReference<>(validToken);
    List<URI> urls = cluster.getNodes(SITE).stream().map(ClusterNode::url).toList();
    // Only the submission gets the valid token, so that the write's first request is oversized.
    ThreadLocal<String> nextToken = new ThreadLocal<>();
    Supplier<String> tokens =
        () -> {
          String next = nextToken.get();
          nextToken.remove();
          return next == null ? token.get() : next;
        };
    OxbowClient renewingClient =
        new OxbowClient(new ClientOptions(urls, tokens).setRequestTimeout(TIMEOUT));
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onVerdict(WriteBody write, WriteReply verdict) {}

          @Override
          public void onError(RuntimeException failure) {
            events.add(failure.getMessage());
          }
        };
    try (Session session = renewingClient.openSession(name, directory.resolve(name), listener)) {
      token.set(validToken + "x".repeat(40_000));
      nextToken.set(validToken);
      SubmittedWrite write = session.submitWrite(FREIGHT.receiveStock(name, 1));
      waitUntil("the request is refused", () -> events.toString().contains("too_large"));
      token.set(validToken);
      assertThat(write.awaitVerdict(TIMEOUT).status()).isEqualTo(WriteReply.Status.COMMITTED);
    }
  }

  @Test
  void reopenedOutboxDeliversEachVerdictOnceInOrder() throws Exception {
    cluster.cut(SITE);
    try (Session session = openSession()) {
      session
          .submitWrites(Collections.nCopies(2500, FREIGHT.receiveStock(name, 1)))
          .getLast()
          .awaitAcknowledgement(TIMEOUT);
    }
    cluster.heal(SITE);
    OxbowClient restarted = TestClusters.createScannerClient(cluster, SITE);
    try (Session session = restarted.openSession(name, directory.resolve(name), this)) {
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }
    assertThat(events)
        .isEqualTo(
            LongStream.rangeClosed(1, 2500).mapToObj(index -> index + " COMMITTED").toList());
    assertThat(readAvailable(restarted, View.COMMITTED)).isEqualTo(2500);
  }

  @Test
  void restoredOutboxLosesNoWriteAndFindsEarlierOnes() throws Exception {
    Path backup = directory.resolve(name + ".backup");
    try (Session session = openSession()) {
      session.submitWrite(
          FREIGHT.receiveStock(name, 1).withArgument("quantity", new BigDecimal("510")));
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
      Files.copy(directory.resolve(name), backup);
      session.submitWrite(FREIGHT.receiveStock(name, 1)).awaitVerdict(TIMEOUT);
    }
    try (Session session = client.openSession(name, backup, this)) {
      session.submitWrite(FREIGHT.receiveStock(name, 1));
      session.submitWrite(FREIGHT.receiveStock(name, 1).withDependency(1)).awaitVerdict(TIMEOUT);
    }

    assertThat(readAvailable(client, View.LATEST)).isEqualTo(513);
    assertThat(client.getWrite(name, 1, Duration.ZERO)).get().matches(WriteReply::hasVerdict);
    assertThat(client.getSessionState(name).nextSequence()).isEqualTo(4);
  }

  @Test
  void outboxOpenedByAnotherPrincipalRunsEachWriteOnce() throws Exception {
    cluster.cut(SITE);
    try (Session session = openSession()) {
      session.submitWrite(FREIGHT.receiveStock(name, 5)).awaitAcknowledgement(TIMEOUT);
    }
    OxbowClient otherClient =
        new OxbowClient(cluster.createClientOptions(SITE, cluster.issueToken("bob", SITE)));
    try (Session session = otherClient.openSession(name, directory.resolve(name), this)) {
      session.submitWrite(FREIGHT.receiveStock(name, 1)).awaitAcknowledgement(TIMEOUT);
      cluster.heal(SITE);
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
      assertThat(session.listPendingWrites()).hasSize(1);
    }
    try (Session session = openSession()) {
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }

    assertThat(readAvailable(client, View.LATEST)).isEqualTo(6);
  }

  @Test
  void resendsWriteWhoseOnlyDiskWasLost() throws Exception {
    cluster.cut(SITE + "-a");
    OxbowClient slowFailoverClient =
        new OxbowClient(
            cluster
                .createClientOptions(SITE, cluster.issueToken("scanner", SITE))
                .setFailoverTimeout(Duration.ofSeconds(30))
                .setRequestTimeout(TIMEOUT));
    try (Session session = slowFailoverClient.openSession(name, directory.resolve(name), this)) {
      SubmittedWrite write = session.submitWrite(FREIGHT.receiveStock(name, 1));
      assertThat(write.awaitAcknowledgement(TIMEOUT).durability())
          .isEqualTo(WriteReply.Durability.SINGLE_DISK);
      cluster.wipe(SITE + "-a");
      assertThat(write.awaitVerdict(TIMEOUT).status()).isEqualTo(WriteReply.Status.COMMITTED);
    }
    assertThat(readAvailable(slowFailoverClient, View.TENTATIVE)).isEqualTo(1);
  }

  @Test
  void reportsChangedPredictionBeforeVerdict() throws Exception {
    cluster.cut(SITE);
    cluster.cut(SITE + "-a");
    cluster.cut(SITE + "-b");
    // Two isolated nodes each create the pallet. Once they meet, one write is ordered first.
    try (Session first = openSessionAt(SITE + "-a");
        Session second = openSessionAt(SITE + "-b")) {
      for (Session session : List.of(first, second)) {
        WriteReply reply =
            session.submitWrite(FREIGHT.createPallet(name, "yard")).awaitAcknowledgement(TIMEOUT);
        assertThat(reply.outcome()).isEqualTo(WriteReply.Outcome.APPLIED);
      }
      cluster.heal(List.of(SITE + "-a", SITE + "-b"));
      waitUntil("a prediction changes", () -> events.contains("1 predicted CONFLICT"));
      cluster.heal(SITE);
      assertThat(first.awaitVerdicts(TIMEOUT) && second.awaitVerdicts(TIMEOUT)).isTrue();
    }
    assertThat(events).contains("1 COMMITTED", "1 REJECTED");
  }

  @Test
  void watchShowsACutSitesWriteAndItsRollbackAcrossAFailover() throws Exception {
    Freight region = new Freight("region-01");
    OxbowClient headquarters = TestClusters.createScannerClient(cluster, "hq");
    client.sendWrite(region.receiveStock(name, 1), VERDICT_WAIT);
    String prefix = "reservation/" + name;
    RecordWatch tentative = client.watchRecords("region-01", prefix, View.TENTATIVE);
    RecordWatch committed = client.watchRecords("region-01", prefix, View.COMMITTED);
    assertThat(tentative.awaitUpdate(TIMEOUT).orElseThrow().changed()).isEmpty();
    assertThat(committed.awaitUpdate(TIMEOUT).orElseThrow().changed()).isEmpty();

    cluster.cut(SITE);
    client.sendWrite(region.reserveStock(name, name + "-site", 1), Duration.ZERO);
    headquarters.sendWrite(region.reserveStock(name, name + "-hq", 1), VERDICT_WAIT);
    assertThat(tentative.awaitUpdate(TIMEOUT).orElseThrow().changed())
        .singleElement()
        .matches(record -> record.tentative() && record.key().equals(prefix + "-site"));
    cluster.restart(SITE + "-a");
    assertThat(tentative.awaitUpdate(Duration.ofMillis(200))).isEmpty();
    assertThat(committed.awaitUpdate(Duration.ofMillis(200))).isEmpty();

    cluster.heal(SITE);
    assertThat(tentative.awaitUpdate(TIMEOUT).orElseThrow().deleted())
        .containsExactly(prefix + "-site");
    assertThat(committed.awaitUpdate(TIMEOUT)).isPresent();
    assertThat(tentative.getRecords()).containsOnlyKeys(prefix + "-hq");
    assertThat(committed.getRecords()).containsOnlyKeys(prefix + "-hq");
    assertThat(
            Commands.runForJson(
                    "watch region-01 --prefix %s --updates 1 --dir %s", prefix, directory)
                .at("/changed/0/key")
                .asText())
        .isEqualTo(prefix + "-hq");
    assertThatThrownBy(
            () -> client.watchRecords("site-002", "", View.TENTATIVE).awaitUpdate(TIMEOUT))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("forbidden");
  }

  @Test
  void watchStreamSendsTheRecordsAndThenTheirChanges() throws Exception {
    client.sendWrite(FREIGHT.receiveStock(name, 1), VERDICT_WAIT);
    String path = "/v1/watch/" + SITE + "?prefix=stock/" + name;
    URLConnection stream =
        cluster.getNodes(SITE).getFirst().url().resolve(path).toURL().openConnection();
    stream.setRequestProperty("Authorization", "Bearer " + cluster.issueToken("screen", SITE));
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(stream.getInputStream(), StandardCharsets.UTF_8))) {
      assertThat(reader.lines().takeWhile(line -> !line.equals("event: current")))
          .containsSubsequence("event: reset", "event: record", "event: token");
      client.sendWrite(FREIGHT.receiveStock(name, 1), Duration.ZERO);
      assertThat(reader.lines().filter(line -> line.contains("\"available\":2")).findFirst())
          .isPresent();
    }
  }

  @Test
  void dryRunShowsTheEffectsOnEachNodesViewAndWritesNothing() {
    Freight region = new Freight("region-01");
    OxbowClient headquarters = TestClusters.createScannerClient(cluster, "hq");
    client.sendWrite(region.receiveStock(name, 1), VERDICT_WAIT);
    assertThat(headquarters.getRecord("region-01", "stock/" + name, View.LATEST)).isPresent();
    cluster.cut(SITE);
    client.sendWrite(region.receiveStock(name, 4), Duration.ZERO);

    ProcedureCall call = region.reserveStock(name, name, 3);
    for (int count = 0; count < 2; count++) {
      DryRunReply run = client.dryRunWrite(call);
      assertThat(run.outcome()).isEqualTo(WriteReply.Outcome.APPLIED);
      assertThat(run.changes())
          .extracting(DryRunReply.Change::key)
          .containsExactly("reservation/" + name, "stock/" + name);
      assertThat(run.changes().getLast().value())
          .hasToString("{\"addition_count\":2,\"available\":2}");
    }
    assertThat(headquarters.dryRunWrite(call).reason())
        .extracting(Reason::code)
        .isEqualTo("insufficient_stock");
    assertThatThrownBy(() -> client.dryRunWrite(new Freight("site-002").receiveStock(name, 1)))
        .hasMessageContaining("forbidden");
    var printedRun =
        Commands.runForJson(
            "write receive_stock partition=region-01 sku=%s quantity=9 --dry-run --dir %s",
            name, directory);
    assertThat(printedRun.at("/changes/0/key").asText()).isEqualTo("stock/" + name);
    assertThat(printedRun.path("outcome").asText()).isEqualTo("applied");
    assertThat(printedRun.has("reason")).isFalse();
    cluster.heal(SITE);
    assertThat(client.getRecord("region-01", "stock/" + name, View.LATEST).orElseThrow().value())
        .hasToString("{\"addition_count\":2,\"available\":5}");
  }

  @Test
  void palletIsHandedOverAndReservationExpires() throws Exception {
    List<ProcedureCall> calls =
        List.of(
            FREIGHT.createPallet(name, "yard"),
            new Freight("region-01").receivePallet(name, "truck", "bay", "global"),
            FREIGHT.shipPallet(name, "truck", "region-01", "global"),
            new Freight("region-01").claimPallet(name, "ana"),
            FREIGHT.receiveStock(name, 5),
            Freight.withExpiry(FREIGHT.reserveStock(name, name, 2), Instant.now()));
    try (Session session = openSession()) {
      session.submitWrites(calls);
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }
    assertThat(events).hasSameSizeAs(calls).allMatch(event -> event.endsWith(" COMMITTED"));
    assertThat(client.getRecord(SITE, "pallet/" + name, View.LATEST)).isEmpty();
    waitUntil("the reservation expires", () -> readAvailable(client, View.LATEST) == 5);
  }

  @Test
  void everyFreightCallCommits() throws Exception {
    Instant start = Instant.parse("2030-01-01T09:00:00Z");
    Freight.DockSlot early = new Freight.DockSlot(name, start, start.plusSeconds(600));
    Freight.DockSlot late = new Freight.DockSlot(name, early.end(), start.plusSeconds(1200));
    String key = "a b/ü?%+" + name;
    List<ProcedureCall> calls =
        List.of(
            FREIGHT.receiveStock(key, 10).withTwoCopies(),
            FREIGHT.reserveStock(key, name, 1).withWritesFollowReads(),
            FREIGHT.releaseStock(name).withBindingConflict(),
            FREIGHT.reserveOrder(name, List.of(new Freight.OrderLine(null, key, 2))),
            FREIGHT.pickStock(name),
            FREIGHT.transferStock(key, 3, "region-01"),
            FREIGHT.reserveStock(key, name, 9, 1),
            FREIGHT.createPallet(name, "yard"),
            FREIGHT.movePallet(name, "yard", "aisle"),
            FREIGHT.claimPallet(name + "-missing", "ana", name),
            FREIGHT.movePallet(name, "aisle", "dock", "ana"),
            FREIGHT.releasePallet(name, "ana"),
            FREIGHT.bookDock(name, early, late),
            FREIGHT.rescheduleBooking(name, late),
            FREIGHT.cancelBooking(name));
    try (Session session = openSession()) {
      session.submitWrites(calls);
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }
    assertThat(events).hasSameSizeAs(calls).allMatch(event -> event.endsWith(" COMMITTED"));
    assertThat(client.getRecord(SITE, "stock/" + key, View.COMMITTED).orElseThrow().value())
        .hasToString("{\"addition_count\":2,\"available\":0}");
    assertThat(client.scanRecords(SITE, "stock/" + key, View.COMMITTED)).hasSize(1);
  }

  /** Follows docs/developers/tutorial.md, with headquarters as the second warehouse. */
  @Test
  void tutorialRunsThroughAnOutageWithAConflict() throws Exception {
    try (ExampleTerminal ana = new ExampleTerminal(cluster, directory, SITE, SITE);
        ExampleTerminal ben = new ExampleTerminal(cluster, directory, "hq", "region-01")) {
      Commands.runForJson("index register --freight --dir %s", directory);
      Commands.runForJson(
          "index register pallets_by_location pallet/ value.location --dir %s", directory);
      // The verdict of this write follows the indexes to the site.
      ana.runCommand("shared store G1 RICE YARD", "verdict: create_pallet APPLIED");
      for (String pallet : List.of("T1", "T2", "T3")) {
        ana.runCommand("store " + pallet + " TEA T-01", "verdict: create_pallet APPLIED");
      }

      cluster.cut(SITE);
      ana.runCommand("move T2 T-01 T-07", "firm: APPLIED", "pallet/T2 in T-07, free (tentative)");
      ana.runCommand("bin T-01", "[pallet/T1, pallet/T3]");
      ana.runCommand("reserve TEA order-1", "firm: APPLIED {\"pallet_id\":\"T1\"}");
      ana.runCommand("dock truck-7 2030-03-01T08:00:00Z", "firm: APPLIED {\"dock\":\"D1\"");
      ana.runCommand("shared reserve RICE order-2", "provisional: APPLIED", "YARD, order-2");
      ben.runCommand("shared reserve RICE order-3", "firm: APPLIED", "YARD, order-3");
      ana.runCommand("ship T3 S7 region-01", "pallet/T3 is gone");
      ben.runCommand("receive T3 S7 BAY-3", "verdict: receive_pallet", "pallet/T3 in BAY-3, free");
      ben.runCommand("unmatched", "[handover/T3]");

      int start = ana.readOutput().length();
      cluster.heal(SITE);
      ana.awaitOutput(
          start,
          "verdict: reserve_oldest_pallet APPLIED {\"pallet_id\":\"T1\"}",
          "verdict: reserve_oldest_pallet pallet_held",
          "pallet/G1 in YARD, order-3",
          "verdict: ship_pallet APPLIED");
      ben.runCommand("reserve TEA order-4", "firm: APPLIED {\"pallet_id\":\"T3\"}");
      ben.runCommand("unmatched", "unmatched: []");
    }
  }

  @Test
  void exampleRuns() throws Exception {
    Path tokenFile = Files.writeString(directory.resolve("token"), cluster.issueToken("ana", SITE));
    Commands.Result result =
        Commands.runProcess(
            Commands.createJavaProcess(
                List.of(
                    "../../examples/ScannerExample.java",
                    cluster.getNodes(SITE).getFirst().url().toString(),
                    tokenFile.toString(),
                    directory.resolve(name).toString())));
    assertThat(result.output()).contains("predicted: MERGED {\"quantity\":3}");
    assertThat(result.exitCode()).isZero();
  }

  @Override
  public void onVerdict(WriteBody write, WriteReply verdict) {
    events.add(write.sequence() + " " + verdict.status());
  }

  @Override
  public void onRefusal(WriteBody write, Problem problem) {
    events.add(write.sequence() + " " + problem.code());
  }

  @Override
  public void onPredictionChanged(WriteBody write, WriteReply prediction) {
    events.add(write.sequence() + " predicted " + prediction.outcome());
  }

  private Session openSession() throws IOException {
    return client.openSession(name, directory.resolve(name), this);
  }

  private Session openSessionAt(String nodeName) throws IOException {
    return new OxbowClient(cluster.createClientOptions(nodeName, cluster.issueToken("ana", SITE)))
        .openSession(name + nodeName, directory.resolve(name + nodeName), this);
  }

  private void acknowledgeReceipt(Session session, long expectedAvailable) {
    session.submitWrite(FREIGHT.receiveStock(name, 1)).awaitAcknowledgement(TIMEOUT);
    assertThat(readAvailable(client, View.TENTATIVE)).isEqualTo(expectedAvailable);
  }

  private long readAvailable(OxbowClient reader, View view) {
    return reader
        .getRecord(SITE, "stock/" + name, view)
        .orElseThrow()
        .value()
        .path("available")
        .asLong();
  }
}
