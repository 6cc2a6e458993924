package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.oxbow.commit.cache.SuppliedValues;
import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.TestBlocks.Call;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.execution.supply.StoreVerifier;
import io.oxbow.commit.execution.supply.UnpredictedReads;
import io.oxbow.commit.execution.supply.ValueSupplier;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.state.Effect;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that takes supplied values must end with the same bytes as one that never sees any. */
final class SuppliedValuesTest {
  private static final long HISTORY_ID = 7;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TestMember supplier = createMember();
  private final TestMember receiver = createMember();
  private final UnpredictedReads unpredictedReads = new UnpredictedReads();
  private final TestBlocks site = new TestBlocks("a");
  private final TestBlocks otherSite = new TestBlocks("b");

  /** The blocks that the supplier has applied. The first has the log index 2. */
  private final List<Command.Section> log = new ArrayList<>();

  @Test
  void aReceiverReadsNoColdRecord() {
    commitBlock(site.buildReceipts(range(0, 50)));
    evictCaches();
    catchUp();
    receiver.takeCount("commit_store_reads");
    Command.Section block = site.buildReceipts(range(0, 50));
    deliverValues(findValues(block));
    commitBlock(block);
    catchUp();

    // The origin's timestamp and the session's record.
    assertThat(receiver.takeCount("commit_store_reads")).isEqualTo(2);
  }

  @Test
  void aSearchFindsPredictedKeysWithoutRunningEveryWrite() {
    commitBlock(site.buildReceipts(range(0, 50)));
    evictCaches();
    Command.Section block = site.buildReceipts(range(0, 50));
    range(0, UnpredictedReads.RUNS_AFTER_MISS / 50 + 1).forEach(_ -> findValues(block));

    assertThat(findValues(block).records()).filteredOn(record -> !record.isDeletion()).hasSize(50);
    assertThat(ValueSupplier.decodeWrites(List.of(block.payload())))
        .filteredOn(unpredictedReads::selectWrite)
        .hasSizeLessThan(5);
  }

  @Test
  void aSampledWriteWithAnUnpredictedKeyMakesTheSearchRunItsProcedure() {
    commitBlock(
        site.buildPredictedCalls(List.of(Call.createReceipt("a", 1), createReservation("r-1"))));
    evictCaches();
    Command.Section release =
        site.buildPredictedCalls(
            List.of(
                new Call("release_stock", Map.of("partition", "a", "reservation_id", "r-1"), 0)));
    Write write = ValueSupplier.decodeWrites(List.of(release.payload())).getFirst();
    range(0, UnpredictedReads.RUNS_AFTER_MISS).forEach(_ -> unpredictedReads.selectWrite(write));
    RecordKey stockKey = RecordKey.of("a", "stock/1-sku");

    List<Boolean> hasStock =
        range(0, 2 * UnpredictedReads.SAMPLING_INTERVAL)
            .mapToObj(_ -> findValues(release).records())
            .map(records -> records.stream().anyMatch(record -> record.key().equals(stockKey)))
            .toList();

    assertThat(hasStock.indexOf(true)).isEqualTo(UnpredictedReads.SAMPLING_INTERVAL - 1);
    assertThat(hasStock.lastIndexOf(false)).isEqualTo(UnpredictedReads.SAMPLING_INTERVAL - 2);
  }

  @Test
  void aLaggingMemberUsesNoValueFromItsFuture() {
    commitBlock(site.buildReceipts(range(0, 20)));
    evictCaches();
    catchUp();
    commitBlock(site.buildReceipts(range(0, 20)));
    commitBlock(site.buildReceiptsAndDeletions(range(5, 10)));
    evictCaches();
    ValueBatch batch = findValues(site.buildReceipts(range(0, 20)));
    assertThat(batch.records()).anyMatch(record -> !record.isDeletion());
    deliverValues(batch);

    catchUp();
  }

  /** The supplier is in the history that the override has lost. */
  @Test
  void valuesAndHintsOfLostCommitsAreNotUsedAfterAnOverride() {
    commitBlock(otherSite.buildReceipts(range(0, 20)));
    evictCaches();
    Command.Section block = site.buildReceipts(range(0, 20));
    ValueBatch batch = findValues(block);
    supplier
        .createProducer(hint -> receiver.hints.addHint(new HeldHint(hint, "hq-2", false)))
        .prepareBlock(block, List.of(), /* keepsChanges= */ false, _ -> {});
    runTasks();
    deliverValues(batch);
    TestMember reference = createMember();

    for (TestMember member : List.of(receiver, reference)) {
      long index = 1;
      while (index <= log.size()) {
        member.addEntry(++index, new Command(0, 64 << 20, List.of()));
      }
      member.addEntry(++index, Command.createStart(new StartRecord(1, HISTORY_ID, 0, true, true)));
      member.addEntry(++index, block);
      runTasks();
      assertThat(member.state.getApplied().index()).isEqualTo(index);
    }

    assertThat(receiver.listRecords()).isEqualTo(reference.listRecords());
    assertThat(receiver.takeCount("commit_invalid_hints")).isOne();
  }

  @Test
  void aChangeThatHasLeftTheCacheOutdatesAValue() {
    commitBlock(site.buildReceipts(range(0, 20)));
    evictCaches();
    Command.Section block = site.buildReceipts(range(0, 20));
    ValueBatch batch = findValues(block);
    commitBlock(otherSite.buildReceipts(IntStream.of(7)));
    evictCaches();
    catchUp();
    assertThat(batch.records()).hasSizeGreaterThanOrEqualTo(20);
    deliverValues(batch);
    commitBlock(block);

    catchUp();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void valuesOfAnyAgeChangeNoRecord(long seed) {
    Random random = new Random(seed);
    List<ValueBatch> batches = new ArrayList<>();
    for (int count = 0; count < 150; count++) {
      Command.Section block = site.buildRandomWrites(random, random.nextInt(1, 12));
      batches.add(findValues(block));
      commitBlock(block);
      if (random.nextInt(4) == 0) {
        evictCaches();
      }
      deliverValues(batches.get(Math.max(0, batches.size() - random.nextInt(1, 8))));
      if (random.nextInt(5) == 0) {
        catchUp();
      }
    }

    catchUp();
    assertThat(batches).anyMatch(batch -> batch.records().stream().anyMatch(Effect::isDeletion));
  }

  @Test
  void anAuditFindsAWrongValue() {
    commitBlock(site.buildReceipts(range(0, 1)));
    evictCaches();
    catchUp();
    Command.Section block = site.buildReceipts(range(0, 1));
    ValueBatch batch = findValues(block);
    Effect stock = batch.records().stream().filter(each -> !each.isDeletion()).toList().getFirst();
    batch.records().clear();
    batch
        .records()
        .add(new Effect(stock.key(), stock.version(), Values.fromJava(Map.of("available", 9))));
    receiver.storeVerifier.verifyValues(batch, "hq-2", _ -> fail("the value was confirmed"));
    runTasks();

    assertThat(receiver.takeCount("commit_peer_differences")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAuditIgnoresARecordThatChangesBeforeItsRead(boolean isChangeEvicted) {
    commitBlock(site.buildReceipts(range(0, 1)));
    evictCaches();
    catchUp();
    Command.Section block = site.buildReceipts(range(0, 1));
    ValueBatch batch = findValues(block);
    batch.records().removeIf(Effect::isDeletion);
    List<Runnable> reads = new ArrayList<>();
    List<ValueBatch> confirmed = new ArrayList<>();
    StoreVerifier verifier =
        new StoreVerifier(
            receiver.state,
            new StoreFetcher(receiver.state, Runnable::run, 1),
            reads::add,
            reads::add,
            receiver);
    range(0, 2).forEach(_ -> verifier.verifyValues(batch, "hq-2", confirmed::add));
    reads.getFirst().run();
    commitBlock(block);
    if (isChangeEvicted) {
      evictCaches();
    }
    catchUp();

    reads.getLast().run();

    assertThat(confirmed).hasSize(1);
    assertThat(receiver.takeCount("commit_peer_differences")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyAMemberThatAuditsEveryHintUsesNoValue(int auditInterval) {
    PipelineSettings settings = TestMember.createSettings("hintAuditInterval", auditInterval);
    try (CommitState state =
        new CommitState(new SimulatedDisk(1), settings, WriteLogSettings.DEFAULTS, receiver)) {
      SuppliedValues values = state.getSuppliedValues();
      values.addBatch(createBatch(0));

      assertThat(values.takeValue(createKey(0), 0, 5, receiver.state.getCache()) == null)
          .isEqualTo(auditInterval == 1);
    }
  }

  @Test
  void takenValuesBehindAnUnusedOneAreReleased() {
    SuppliedValues values = new SuppliedValues(Long.MAX_VALUE);
    for (int number = 0; number < 10_000; number++) {
      values.addBatch(createBatch(number));
      if (number > 0) {
        assertThat(values.takeValue(createKey(number), 0, 5, receiver.state.getCache()))
            .isNotNull();
      }
    }

    assertThat(values.getSizeBytes()).isLessThan(300_000);
    assertThat(values.takeValue(createKey(0), 0, 5, receiver.state.getCache())).isNotNull();
  }

  @Test
  void aDamagedMessageOrOneOfAnotherHistoryIsIgnored() {
    byte[] message = createBatch(0).encode(HISTORY_ID);

    assertThat(ValueBatch.decode(message, HISTORY_ID)).isEqualTo(createBatch(0));
    assertThat(ValueBatch.decode(message, HISTORY_ID + 1)).isNull();
    assertThat(ValueBatch.decode(new byte[3], HISTORY_ID)).isNull();
    for (int index = 0; index < message.length; index++) {
      byte[] damaged = message.clone();
      damaged[index] ^= 4;
      assertThat(ValueBatch.decode(damaged, HISTORY_ID)).isNull();
    }
  }

  @Test
  void unusedValuesAreEvictedOldestFirst() {
    SuppliedValues values = new SuppliedValues(10_000);
    range(0, 1_000).forEach(number -> values.addBatch(createBatch(number)));

    assertThat(values.getSizeBytes()).isBetween(9_000L, 10_000L);
    assertThat(values.takeValue(createKey(0), 0, 5, receiver.state.getCache())).isNull();
    assertThat(values.takeValue(createKey(999), 0, 5, receiver.state.getCache())).isNotNull();
  }

  private static Call createReservation(String id) {
    return new Call(
        "reserve_stock",
        Map.of("partition", "a", "sku", "1-sku", "reservation_id", id, "quantity", 1L),
        0);
  }

  private static ValueBatch createBatch(int number) {
    return new ValueBatch(
        0,
        3,
        5,
        List.of(
            new Effect(createKey(number), 2, new byte[] {1}), new Effect(createKey(-1), 0, null)));
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of("global", "key/" + number);
  }

  private TestMember createMember() {
    return new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, tasks::add, tasks::add);
  }

  private ValueBatch findValues(Command.Section block) {
    List<ValueBatch> batches = new ArrayList<>();
    supplier
        .createSearch(unpredictedReads)
        .findValues(ValueSupplier.decodeWrites(List.of(block.payload())), batches::add);
    runTasks();
    return batches.getFirst();
  }

  private void deliverValues(ValueBatch batch) {
    ValueBatch received = ValueBatch.decode(batch.encode(HISTORY_ID), HISTORY_ID);
    receiver.state.getSuppliedValues().addBatch(received);
  }

  private void commitBlock(Command.Section block) {
    log.add(block);
    supplier.addEntry(log.size() + 1, block);
    runTasks();
  }

  /** Applies the log at the receiver, and compares the members. */
  private void catchUp() {
    for (long index = receiver.state.getApplied().index(); index <= log.size(); index++) {
      receiver.addEntry(index + 1, log.get((int) index - 1));
      runTasks();
    }
    assertThat(receiver.state.getApplied().index()).isEqualTo(log.size() + 1);
    assertThat(receiver.listRecords()).isEqualTo(supplier.listRecords());
  }

  private void evictCaches() {
    long csn = supplier.state.getApplied().csn();
    commitBlock(otherSite.buildReceipts(range(1000, 1200)));
    commitBlock(otherSite.buildReceipts(range(1000, 1200)));
    assertThat(supplier.state.getCache().holdsAllChangesAfter(csn)).isFalse();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
