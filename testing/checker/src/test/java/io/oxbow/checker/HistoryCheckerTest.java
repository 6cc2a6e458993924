package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.Acknowledgement;
import io.oxbow.checker.history.HistoryEvent.DiskLoss;
import io.oxbow.checker.history.HistoryEvent.Extent;
import io.oxbow.checker.history.HistoryEvent.FinalStatus;
import io.oxbow.checker.history.HistoryEvent.MissingVerdict;
import io.oxbow.checker.history.HistoryEvent.MissingWrite;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.Refusal;
import io.oxbow.checker.history.HistoryEvent.ReplicaDigest;
import io.oxbow.checker.history.HistoryEvent.SessionContext;
import io.oxbow.checker.history.HistoryEvent.SiteOutage;
import io.oxbow.checker.history.HistoryEvent.Stall;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.HistoryWriter;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.InitialRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test corrupts one valid history, and expects exactly the check that names the fault. */
final class HistoryCheckerTest {
  private static final Map<String, Object> SHORTAGE =
      Map.of(
          "code",
          "insufficient_stock",
          "details",
          Map.of("partition", "p", "key", "stock/A", "sku", "A", "available", 1L, "requested", 4L));

  private final List<HistoryEvent> events = new ArrayList<>();
  private final Verdict winner = createGrant("ann", 2, 20, 4);
  private final Verdict loser =
      new Verdict("bob", 1, 25, false, RecordedOutcome.CONFLICT, SHORTAGE, false);

  /**
   * Ann and Bob compete for stock A. Only Kim writes the stocks K1 and K2: both hold 10 after her
   * write 2, 9 after write 3, and 7 after write 4.
   */
  @BeforeEach
  void createValidHistory() {
    addReceipt("ann", 1, 10, "A", 5);
    events.add(new Write("ann", 2, createReservation("r1"), List.of(), false));
    events.add(winner);
    events.add(new Write("bob", 1, createReservation("r2"), List.of(), false));
    events.add(loser);
    events.add(new Write("bob", 2, createReceipt("A", 1), List.of(1L), false));
    Map<String, Object> dependency = Map.of("code", "dependency_rejected", "details", Map.of());
    events.add(new Verdict("bob", 2, 26, false, RecordedOutcome.CONFLICT, dependency, false));
    events.add(new Acknowledgement("bob", 2));
    addReceipt("kim", 1, 30, "K1", 10);
    addReceipt("kim", 2, 31, "K2", 10);
    addKitOrder(3, 40, 1);
    addKitOrder(4, 50, 2);
    events.add(createStockRead(false, 19, 5, 10, SessionContext.NONE));
    events.add(createStockRead(false, 20, 1, 20, SessionContext.NONE));
    events.add(createKitScan(31, 2, 4, 0, 9, 9));
    events.add(createDigest(25, 1));
    events.add(new FinalStatus("node", true, 60, 0));
    events.add(new Refusal("node", "ann", 1, "not_ready"));
  }

  @Test
  void acceptsValidHistoryInAnyOrder() {
    events.add(winner);
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(events, new Random(seed));
      CheckResult result = checkEvents();
      assertThat(result.getMessages()).isEmpty();
      assertThat(result.getCount(Counter.VERDICTS)).isEqualTo(8);
      assertThat(result.getCount(Counter.COMMITTED_WRITES)).isEqualTo(6);
      assertThat(result.getCount(Counter.EXCLUSIVE_READS)).isEqualTo(1);
    }
  }

  @Test
  void detectsWrongAdditionCount() {
    ReadRecord record =
        new ReadRecord("stock/A", Map.of("available", 5L, "addition_count", 2L), 10, false);
    events.add(
        new Read(
            "node", false, "p", "stock/A", Extent.KEY, 19, List.of(record), SessionContext.NONE));

    assertThat(checkEvents().getMessages()).singleElement().asString().contains("addition_count");
  }

  @Test
  void detectsRefusalThatDependsOnCommitGroup() {
    assertOnlyFailure(Check.ALWAYS_WRITABLE, new Refusal("node", "ann", 1, "commit_unreachable"));
  }

  @Test
  void detectsStallUnlessOutageExplainsIt() {
    events.add(new SiteOutage("other", 0, 60_000_000));
    assertOnlyFailure(Check.ALWAYS_WRITABLE, new Stall("site", "ann", 1, 0, 30_000_000));
    events.add(new SiteOutage("site", 1_000_000, 25_000_000));
    assertThat(checkEvents().getMessages()).isEmpty();
  }

  @Test
  void detectsLostWriteUnlessItsOnlyDiskWasLost() {
    assertOnlyFailure(Check.ACKNOWLEDGED_WRITE_SURVIVES, new MissingWrite("site", "ann", 1, false));
    events.add(new DiskLoss("site"));
    assertThat(checkEvents().getMessages()).isEmpty();
    assertOnlyFailure(Check.ACKNOWLEDGED_WRITE_SURVIVES, new MissingWrite("site", "ann", 1, true));
  }

  @Test
  void detectsAcknowledgedWriteWithoutVerdict() {
    events.remove(loser);
    assertThat(checkEvents().getViolationCounts()).containsKey(Check.EXACTLY_ONE_VERDICT);
  }

  @Test
  void detectsVerdictThatCannotBeFetched() {
    assertOnlyFailure(Check.EXACTLY_ONE_VERDICT, new MissingVerdict("node", "ann", 1, "HTTP 200"));
  }

  @Test
  void detectsChangedVerdict() {
    assertOnlyFailure(Check.EXACTLY_ONE_VERDICT, createGrant("bob", 1, 25, 4));
  }

  @Test
  void acceptsWithheldVerdictOnlyIfItIsMarkedAsUnreadable() {
    Verdict withheld =
        new Verdict(
            "ann", 2, winner.csn(), true, winner.outcome(), Map.of("withheld", true), false);
    events.add(withheld.markUnreadable());
    assertThat(checkEvents().getViolationCounts()).isEmpty();

    assertOnlyFailure(Check.EXACTLY_ONE_VERDICT, withheld);
  }

  @Test
  void detectsVerdictWithoutWrite() {
    assertOnlyFailure(Check.EXACTLY_ONE_VERDICT, createGrant("bob", 3, 55, 4));
  }

  @Test
  void detectsRetryWithSecondCsn() {
    assertOnlyFailure(
        Check.AT_MOST_ONCE,
        new Verdict("ann", 2, 55, true, RecordedOutcome.APPLIED, winner.detail(), true));
  }

  @Test
  void detectsEffectOfUnreportedExecution() {
    assertOnlyFailure(Check.AT_MOST_ONCE, createStockRead(false, 15, 10, 12, SessionContext.NONE));
  }

  @Test
  void detectsChangedCsn() {
    assertOnlyFailure(Check.COMMIT_IS_DURABLE, createGrant("ann", 2, 21, 4));
  }

  @Test
  void detectsReusedCsn() {
    addReceipt("eve", 1, 50, "B", 1);
    assertOnlyFailure(Check.COMMIT_IS_DURABLE);
  }

  @Test
  void detectsTwoHoldersOfSameStock() {
    events.set(events.indexOf(loser), createGrant("bob", 1, 25, 4));
    assertThat(checkEvents().getViolationCounts()).containsKey(Check.SERIAL_EXECUTION);
  }

  @Test
  void detectsWrongResult() {
    events.remove(winner);
    assertOnlyFailure(Check.SERIAL_EXECUTION, createGrant("ann", 2, 20, 3));
  }

  @Test
  void detectsUntrueReason() {
    events.remove(loser);
    Map<String, Object> reason = Map.of("code", "insufficient_stock", "details", Map.of());
    assertOnlyFailure(
        Check.SERIAL_EXECUTION,
        new Verdict("bob", 1, 25, false, RecordedOutcome.CONFLICT, reason, false));
  }

  @Test
  void detectsStaleCommittedRead() {
    assertOnlyFailure(
        Check.SERIAL_EXECUTION, createStockRead(false, 22, 5, 10, SessionContext.NONE));
  }

  @Test
  void detectsDivergedReplica() {
    assertOnlyFailure(Check.IDENTICAL_PREFIX, createDigest(25, 2));
  }

  @Test
  void detectsReplicasThatDifferOnlyInAHoldingId() {
    events.addAll(createHoldingDigests("first", 1));
    assertOnlyFailure(
        Check.IDENTICAL_PREFIX, createHoldingDigests("second", 2).toArray(HistoryEvent[]::new));
  }

  @Test
  void detectsReadBeforeTokenCsn() {
    SessionContext context = new SessionContext("bob", 20, 0, 0, false, 0, 1);
    assertOnlyFailure(Check.SESSION_GUARANTEES, createStockRead(false, 19, 5, 10, context));
  }

  @Test
  void detectsCommittedReadWithoutOwnWrite() {
    SessionContext context = new SessionContext("ann", 0, 2, 2, false, 0, 1);
    assertOnlyFailure(Check.SESSION_GUARANTEES, createStockRead(false, 19, 5, 10, context));
  }

  @Test
  void detectsTentativeReadWithoutOwnWrite() {
    assertOnlyFailure(Check.SESSION_GUARANTEES, createKitScan(31, 4, 4, 100, 9, 9));
  }

  @Test
  void detectsNonMonotonicTentativeReads() {
    assertOnlyFailure(Check.SESSION_GUARANTEES, createKitScan(31, 2, 4, 100, 10, 10));
  }

  @Test
  void detectsWritesOutOfSessionOrder() {
    addReceipt("kim", 5, 45, "B", 1);
    assertOnlyFailure(Check.SESSION_GUARANTEES);
  }

  @Test
  void detectsHalfOfWrite() {
    assertOnlyFailure(Check.CONSISTENT_VIEW, createKitScan(31, 2, 4, 100, 7, 9));
  }

  @Test
  void detectsReadOfWriteNotYetIssued() {
    assertOnlyFailure(Check.CONSISTENT_VIEW, createKitScan(31, 2, 3, 100, 7, 7));
  }

  @Test
  void detectsNegativeTentativeStock() {
    assertOnlyFailure(
        Check.CONSISTENT_VIEW, createStockRead(true, 20, -3, 20, SessionContext.NONE));
  }

  @Test
  void detectsReplicaThatDidNotConverge() {
    assertOnlyFailure(Check.CONVERGENCE, new FinalStatus("lagging", true, 49, 0));
  }

  @Test
  void sortsThroughFilesWithSameResult(@TempDir Path directory) throws IOException {
    for (int sequence = 1; sequence <= 5_000; sequence++) {
      addReceipt("bulk", sequence, 100 + sequence * 3L, "S" + sequence % 7, 1);
    }
    Collections.shuffle(events, new Random(1));
    try (HistoryChecker checker = new HistoryChecker(directory, 16 << 10, InitialRecords.NONE)) {
      events.forEach(checker);
      CheckResult result = checker.finishCheck();
      assertThat(result.getCount(Counter.VERDICTS)).isEqualTo(5_008);
      assertThat(result.getViolationCounts()).containsOnlyKeys(Check.CONVERGENCE);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void mergesFilesAndRefusesDamagedOnes(@TempDir Path directory) throws IOException {
    List<Path> files = List.of(directory.resolve("a"), directory.resolve("b"));
    writeFile(files.get(0), events.subList(0, 7));
    writeFile(files.get(1), events.subList(7, events.size()));
    CheckResult result = HistoryChecker.checkFiles(files, directory);
    assertThat(result.getMessages()).isEmpty();
    assertThat(result.getCount(Counter.VERDICTS)).isEqualTo(8);

    byte[] bytes = Files.readAllBytes(files.get(1));
    Files.write(files.get(1), Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> HistoryChecker.checkFiles(files, directory))
        .isInstanceOf(IOException.class);
    bytes[4]++;
    Files.write(files.get(1), bytes);
    assertThatThrownBy(() -> HistoryChecker.checkFiles(files, directory))
        .hasMessageContaining("format version 4");
  }

  private static void writeFile(Path file, List<HistoryEvent> content) throws IOException {
    try (HistoryWriter writer = new HistoryWriter(Files.newOutputStream(file))) {
      HistoryWriter.Recorder recorder = writer.createRecorder();
      content.forEach(recorder);
      recorder.flushEvents();
    }
  }

  private void assertOnlyFailure(Check expected, HistoryEvent... addedEvents) {
    events.addAll(List.of(addedEvents));
    assertThat(checkEvents().getViolationCounts()).containsOnlyKeys(expected);
  }

  private CheckResult checkEvents() {
    try (HistoryChecker checker = new HistoryChecker()) {
      events.forEach(checker);
      return checker.finishCheck();
    }
  }

  private void addReceipt(String session, long sequence, long csn, String sku, long quantity) {
    boolean isExclusive = sku.startsWith("K");
    events.add(new Write(session, sequence, createReceipt(sku, quantity), List.of(), isExclusive));
    events.add(createGrant(session, sequence, csn, quantity));
  }

  private void addKitOrder(long sequence, long csn, long quantity) {
    List<Map<String, Object>> lines =
        List.of(
            Map.of("partition", "p", "sku", "K1", "quantity", quantity),
            Map.of("partition", "p", "sku", "K2", "quantity", quantity));
    Map<String, Object> arguments =
        Map.of("partition", "p", "reservation_id", "o" + sequence, "lines", lines);
    events.add(
        new Write("kim", sequence, new Operation("reserve_order", arguments), List.of(), true));
    events.add(
        new Verdict(
            "kim", sequence, csn, true, RecordedOutcome.APPLIED, Map.of("lines", lines), false));
  }

  private static Operation createReceipt(String sku, long quantity) {
    return new Operation(
        "receive_stock", Map.of("partition", "p", "sku", sku, "quantity", quantity));
  }

  private static Operation createReservation(String id) {
    return new Operation(
        "reserve_stock",
        Map.of("partition", "p", "sku", "A", "reservation_id", id, "quantity", 4L));
  }

  private static Verdict createGrant(String session, long sequence, long csn, long quantity) {
    Map<String, Object> result = Map.of("quantity", quantity);
    return new Verdict(session, sequence, csn, true, RecordedOutcome.APPLIED, result, false);
  }

  /** Returns a stock record that has had one receipt. */
  private static Map<String, Object> createStock(long available) {
    return Map.of("available", available, "addition_count", 1L);
  }

  private static Read createStockRead(
      boolean isTentative, long csn, long available, long version, SessionContext context) {
    ReadRecord record = new ReadRecord("stock/A", createStock(available), version, isTentative);
    return new Read("node", isTentative, "p", "stock/A", Extent.KEY, csn, List.of(record), context);
  }

  private static Read createKitScan(
      long csn, long written, long issued, long startMicros, long first, long second) {
    List<ReadRecord> records =
        List.of(
            new ReadRecord("stock/K1", createStock(first), 30, true),
            new ReadRecord("stock/K2", createStock(second), 31, true));
    SessionContext context =
        new SessionContext("kim", 0, written, issued, true, startMicros, startMicros + 1);
    return new Read("node", true, "p", "stock/K", Extent.PREFIX, csn, records, context);
  }

  private static List<HistoryEvent> createHoldingDigests(String node, long holdingId) {
    RecordDigest digest = new RecordDigest();
    digest.addRecord("stock/A", createStock(1L));
    digest.addRecord("reservation/r1", Map.of("quantity", 4L, "sku", "A", "holding_id", holdingId));
    return digest.createEvents(node, "p", 25);
  }

  private static ReplicaDigest createDigest(long csn, long available) {
    RecordDigest digest = new RecordDigest();
    digest.addRecord("stock/A", createStock(available));
    digest.addRecord("reservation/r1", Map.of("quantity", 4L, "sku", "A"));
    return new ReplicaDigest("node", "p", csn, digest.getRecordCount(), digest.getDigest());
  }
}
