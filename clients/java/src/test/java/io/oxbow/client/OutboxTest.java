package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the client with real files, against a node that is unready or commits every write at once.
 */
@Timeout(60)
class OutboxTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Freight FREIGHT = new Freight("site-001");

  private final List<String> requestBodies = new CopyOnWriteArrayList<>();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private volatile String resultJson;
  private volatile String signedInPrincipal;
  private volatile Runnable verdictAction = () -> {};
  private HttpServer node;
  private Path file;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    file = directory.resolve("scanner.outbox");
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/writes/batch", this::answerBatch);
    node.start();
  }

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @Test
  void dropsLastLineTornAtAnyByte() throws IOException {
    int intactBytes;
    byte[] content;
    try (Session session = openSession("ana")) {
      session.submitWrite(FREIGHT.receiveStock("line\nbreak é", 1));
      intactBytes = (int) Files.size(file);
      session.submitWrite(FREIGHT.receiveStock("torn", 1));
      content = Files.readAllBytes(file);
    }
    for (int length = intactBytes; length < content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      try (FileOutbox outbox = new FileOutbox(file, null, null)) {
        outbox.appendRecord(outbox.readRecords().get(0));
        assertThat(outbox.readRecords())
            .extracting(record -> record.writes().get(0).toBody().args().path("sku").asText())
            .containsExactly("line\nbreak é", "line\nbreak é");
      }
    }
  }

  @Test
  void refusesDamageBeforeLastLineAndInCompactedFile() throws IOException {
    try (Session session = openSession("ana")) {
      session.submitWrite(FREIGHT.receiveStock("first", 1));
    }
    String appended = Files.readString(file);
    try (FileOutbox outbox = new FileOutbox(file, null, null)) {
      outbox.replaceRecords(outbox.readRecords().subList(0, 1));
    }

    Files.writeString(file, Files.readString(file).replace("first", "fyrst"));
    assertThatThrownBy(() -> openSession("ana")).hasMessageContaining("damaged at line 2");
    Files.writeString(file, appended.replace("first", "fyrst"));
    assertThatThrownBy(() -> openSession("ana")).hasMessageContaining("damaged at line 3");
  }

  @Test
  void refusesSecondUserOtherSessionAndOtherFile() throws IOException {
    try (Session session = openSession("ana")) {
      assertThatThrownBy(() -> openSession("ana")).hasMessageContaining("in use");
      session.submitWrite(FREIGHT.receiveStock("A", 1));
    }
    assertThatThrownBy(() -> createClient("ana").openSession("other", file, (write, verdict) -> {}))
        .hasMessageContaining("belongs to session scanner-17");

    Files.writeString(file, "notes");
    assertThatThrownBy(() -> openSession("ana")).hasMessageContaining("not an outbox");
    assertThat(file).hasContent("notes");
  }

  /** The released client wrote it as "ana": one committed write, then four pending ones. */
  @Test
  void outboxOfFirstReleaseKeepsItsWritesAndTheirPrincipal() throws Exception {
    Files.copy(Path.of("src/test/resources/release-0.1.0.outbox"), file);
    commitWrites();
    try (Session session = openSession("bob")) {
      assertThat(session.listPendingWrites())
          .extracting(entry -> entry.principal() + " " + entry.write().sequence())
          .containsExactly("ana 2", "ana 3", "ana 4", "ana 5");
    }
    assertThat(Files.readString(file)).startsWith("oxbow-outbox 3\n");

    try (Session session = openSession("ana")) {
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
      session.submitWrite(FREIGHT.receiveStock("A", 1)).awaitVerdict(TIMEOUT);
    }

    assertThat(events)
        .containsExactly("3 invalid", "2 COMMITTED", "4 COMMITTED", "5 COMMITTED", "6 COMMITTED");
    assertThat(requestBodies.toString())
        .contains(
            "{\"session\":\"scanner-17\",\"sequence\":2,",
            "{\"weight\":2E+1}",
            "\"previous\":{\"session\":\"scanner-17\",\"sequence\":5}");
  }

  /** One committed write and a pending one, then another pending one after a reopening. */
  @Test
  void outboxOfSecondReleaseKeepsItsWritesAndTheirIds() throws Exception {
    Files.copy(Path.of("src/test/resources/release-0.2.0.outbox"), file);
    commitWrites();
    try (Session session = openSession("ana")) {
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }

    assertThat(events).containsExactly("2 COMMITTED", "3 COMMITTED");
    assertThat(requestBodies.toString())
        .contains(
            "\"session\":\"scanner-17.G7yS-5yUnLQ-gxpA\",\"sequence\":3,",
            "\"previous\":{\"session\":\"scanner-17.dGEmYYmvrIS2x0SC\",\"sequence\":2}");
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void outboxOfALaterReleaseKeepsItsWritesIdsAndObservations(Path fixture) throws Exception {
    verifyFixture(fixture);
  }

  @Test
  void outboxOfThisBuildKeepsItsWritesIdsAndObservations() throws Exception {
    writeFixture();
    requestBodies.clear();
    verifyFixture(Path.of("target/release.outbox"));
  }

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> fixtures = Files.list(Path.of("src/test/outboxes"))) {
      return fixtures.sorted().toList();
    }
  }

  @Test
  void outboxOfFirstReleaseWithoutATokenOpensOnlyForANamedPrincipal() throws Exception {
    String payload =
        """
        {"session":"scanner-17","finished_sequence":0,"refusals":{},"session_tokens":[],\
        "writes":[{"session":"scanner-17","sequence":1,"procedure":"noop"}]}""";
    CRC32C checksum = new CRC32C();
    checksum.update(payload.getBytes(UTF_8));
    String content = "oxbow-outbox 1\n%08x %s\n".formatted(checksum.getValue(), payload);
    Files.writeString(file, content);

    assertThatThrownBy(() -> openSession("bob")).hasMessageContaining("setLegacyOutboxPrincipal");
    assertThat(file).hasContent(content);

    OxbowClient client = new OxbowClient(createOptions("bob").setLegacyOutboxPrincipal("ana"));
    try (Session session = client.openSession("scanner-17", file, (write, verdict) -> {})) {
      assertThat(session.listPendingWrites())
          .extracting(OutboxEntry::principal)
          .containsExactly("ana");
    }
  }

  @Test
  void spaceForARewriteIsReservedBeforeAndAfterACompaction() throws IOException {
    Path spare = file.resolveSibling(file.getFileName() + ".tmp");
    try (Session session = openSession("ana")) {
      session.submitWrites(Collections.nCopies(500, FREIGHT.receiveStock("A", 1)));
      assertThat(Files.size(spare)).isGreaterThan(Files.size(file));
    }
    try (FileOutbox outbox = new FileOutbox(file, null, null)) {
      outbox.replaceRecords(outbox.readRecords().subList(0, 1));
      assertThat(outbox.readRecords()).hasSize(1);
    }

    assertThat(Files.size(spare)).isGreaterThan(Files.size(file));
  }

  @Test
  void spaceForSignedWritesIsReservedAndReleased() throws IOException {
    Path spare = file.resolveSibling(file.getFileName() + ".tmp");
    try (Session session = openSession("ana")) {
      session.submitWrites(Collections.nCopies(500, FREIGHT.receiveStock("A", 1)));
    }
    long reservedBytes = Files.size(spare);
    try (FileOutbox outbox = new FileOutbox(file, null, null)) {
      outbox.readRecords();
      outbox.releaseSigningSpace();
    }
    assertThat(Files.size(spare)).isGreaterThan(Files.size(file));
    assertThat(reservedBytes - Files.size(spare)).isGreaterThan(Files.size(file) / 2);
  }

  @Test
  void outcomesOfAnEarlierShiftWaitForItsReturn() throws Exception {
    commitWrites();
    verdictAction =
        () -> {
          verdictAction = () -> {};
          signedInPrincipal = "ben";
          throw new IllegalStateException("database is locked");
        };
    try (Session session = openSession("ana")) {
      List<SubmittedWrite> writes =
          session.submitWrites(Collections.nCopies(2, FREIGHT.receiveStock("A", 1)));
      while (events.isEmpty()) {
        Thread.sleep(5);
      }
      session.submitWrite(FREIGHT.receiveStock("B", 1)).awaitVerdict(TIMEOUT);
      assertThat(events).containsExactly("database is locked", "1 COMMITTED");

      signedInPrincipal = "ana";
      writes.get(1).awaitVerdict(TIMEOUT);
    }

    assertThat(events).hasSize(4).endsWith("1 COMMITTED", "2 COMMITTED");
  }

  @Test
  void compactionBoundsFileAndKeepsUnfinishedWrites() throws Exception {
    commitWrites();
    try (Session session = openSession("ana")) {
      for (int count = 0; count < 100; count++) {
        session.submitWrite(ProcedureCall.of("put", Map.of("text", "x".repeat(20_000))));
        assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
        assertThat(Files.size(file)).isLessThan(300_000);
      }
      resultJson = null;
      session.submitWrite(FREIGHT.receiveStock("A", 1));
    }

    try (Session session = openSession("ana")) {
      assertThat(session.listPendingWrites())
          .extracting(entry -> entry.write().sequence())
          .containsExactly(101L);
    }
  }

  @Test
  void pendingWriteKeepsItsNumbersAcrossRestart() throws Exception {
    List<BigDecimal> numbers =
        Stream.of("510", "20.00", "12345678901234567.89").map(BigDecimal::new).toList();
    try (Session session = openSession("ana")) {
      session.submitWrite(ProcedureCall.of("put", Map.of("numbers", numbers)));
    }
    commitWrites();
    try (Session session = openSession("ana")) {
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }

    assertThat(requestBodies)
        .isNotEmpty()
        .allMatch(body -> body.contains("[510,20.00,12345678901234567.89]"));
  }

  @Test
  void throwingCallbackIsReportedAndRepeatedInOrder() throws Exception {
    commitWrites();
    AtomicInteger callCount = new AtomicInteger();
    verdictAction =
        () -> {
          switch (callCount.incrementAndGet()) {
            case 1 -> throw new IllegalStateException("database is locked");
            case 2 -> throw new AssertionError("defect");
            default -> {}
          }
        };
    try (Session session = openSession("ana")) {
      session.submitWrites(Collections.nCopies(2, FREIGHT.receiveStock("A", 1)));
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }

    assertThat(events)
        .containsExactly(
            "database is locked",
            "a SessionListener threw java.lang.AssertionError: defect",
            "1 COMMITTED",
            "2 COMMITTED");
  }

  @Test
  void expiredVerdictIsNoRefusal() throws Exception {
    resultJson = "{\"error\":{\"status\":410,\"code\":\"expired\",\"detail\":\"past retention\"}}";
    try (Session session = openSession("ana")) {
      SubmittedWrite write = session.submitWrite(FREIGHT.receiveStock("A", 1));
      assertThatThrownBy(() -> write.awaitVerdict(TIMEOUT))
          .isInstanceOf(OutcomeUnknownException.class);
    }

    assertThat(events).containsExactly("the outcome of sequence 1 is unknown: past retention");
  }

  @Test
  void replyWithoutResultsKeepsWrite() throws Exception {
    resultJson = "";
    try (Session session = openSession("ana")) {
      SubmittedWrite write = session.submitWrite(FREIGHT.receiveStock("A", 1));
      while (events.isEmpty()) {
        Thread.sleep(5);
      }
      commitWrites();

      assertThat(write.awaitVerdict(TIMEOUT).status()).isEqualTo(WriteReply.Status.COMMITTED);
      assertThat(events.get(0)).endsWith("did not return 1 results");
    }
  }

  /** One committed write, an acknowledged one, and after a reopening one that no node has. */
  private void writeFixture() throws Exception {
    commitWrites();
    try (Session session = openSession("ana")) {
      session.submitWrite(FREIGHT.receiveStock("committed", 1)).awaitVerdict(TIMEOUT);
      resultJson = "{\"status\":\"tentative\",\"outcome\":\"applied\",\"observations\":\"AQID\"}";
      session.submitWrite(FREIGHT.receiveStock("acknowledged", 2)).awaitAcknowledgement(TIMEOUT);
    }
    resultJson = null;
    try (Session session = openSession("ana")) {
      session.submitWrite(FREIGHT.receiveStock("queued", 3));
    }
    Files.copy(file, Path.of("target/release.outbox"), StandardCopyOption.REPLACE_EXISTING);
  }

  private void verifyFixture(Path fixture) throws Exception {
    Files.copy(fixture, file, StandardCopyOption.REPLACE_EXISTING);
    commitWrites();
    try (Session session = openSession("ana")) {
      assertThat(session.awaitVerdicts(TIMEOUT)).isTrue();
    }

    assertThat(events).endsWith("2 COMMITTED", "3 COMMITTED");
    JsonNode writes = ApiJson.MAPPER.readTree(requestBodies.toString());
    assertThat(writes.findValuesAsText("sku")).containsOnly("acknowledged", "queued");
    assertThat(writes.findValuesAsText("observations")).containsOnly("AQID");
    // A new id would let an acknowledged write take effect twice.
    for (String sessionName : writes.findValuesAsText("session")) {
      assertThat(Files.readString(fixture)).contains(sessionName.replace("scanner-17", ""));
    }
  }

  private void commitWrites() {
    resultJson = "{\"status\":\"committed\",\"outcome\":\"applied\"}";
  }

  private void answerBatch(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      requestBodies.add(body);
      String result = resultJson;
      int writeCount = ApiJson.MAPPER.readTree(body).path("writes").size();
      exchange.sendResponseHeaders(result == null ? 503 : 200, 0);
      exchange
          .getResponseBody()
          .write(("{\"results\":" + Collections.nCopies(writeCount, result) + "}").getBytes(UTF_8));
    }
  }

  private OxbowClient createClient(String principal) {
    return new OxbowClient(createOptions(principal));
  }

  private ClientOptions createOptions(String principal) {
    signedInPrincipal = principal;
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    return new ClientOptions(List.of(url), this::createToken);
  }

  private String createToken() {
    byte[] claims = ("{\"sub\":\"" + signedInPrincipal + "\"}").getBytes(UTF_8);
    return "header." + Base64.getUrlEncoder().encodeToString(claims) + ".signature";
  }

  private Session openSession(String principal) throws IOException {
    return createClient(principal)
        .openSession(
            "scanner-17",
            file,
            new SessionListener() {
              @Override
              public void onVerdict(WriteBody write, WriteReply verdict) {
                verdictAction.run();
                events.add(write.sequence() + " " + verdict.status());
              }

              @Override
              public void onRefusal(WriteBody write, Problem problem) {
                events.add(write.sequence() + " " + problem.code());
              }

              @Override
              public void onError(RuntimeException failure) {
                events.add(failure.getMessage());
              }
            });
  }
}
