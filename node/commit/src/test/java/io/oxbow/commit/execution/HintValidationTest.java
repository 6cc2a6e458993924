package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.execution.TestBlocks.Call;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.log.Command;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Hint;
import io.oxbow.testkit.ExpectedFailure;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that loads hints must end with the same bytes as one that never sees any. */
final class HintValidationTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TestMember preparer = createMember();
  private final TestMember receiver = createMember();
  private final TestBlocks site = new TestBlocks("a");
  private final TestBlocks otherSite = new TestBlocks("b");
  private final TestBlocks headquarters = new TestBlocks(Catalog.HEADQUARTERS);
  private final List<Predecessor> preparedChanges = new ArrayList<>();
  private final List<Command> appliedCommands = new ArrayList<>();
  private long lastIndex = 1;

  @Test
  void aReceiverNeitherExecutesNorReadsColdRecords() {
    applyBlock(site.buildReceipts(range(0, 50)));
    evictCaches();
    Command.Section block = site.buildReceipts(range(0, 100).map(number -> number % 50));
    deliverHint(prepareBlock(block), false);

    assertThat(applyBlock(block)).isZero();
    assertThat(receiver.takeCount("commit_hinted_reads")).isEqualTo(50);
    // The origin's timestamp and the session's record.
    assertThat(receiver.takeCount("commit_store_reads")).isEqualTo(2);
  }

  @Test
  void aWriteWhoseArgumentsNameItsColdRecordRunsOnce() {
    applyBlock(site.buildReceipts(range(0, 50)));
    evictCaches();

    assertThat(applyBlock(site.buildReceipts(range(0, 50)))).isEqualTo(50);
    assertThat(receiver.takeCount("commit_store_reads")).isGreaterThanOrEqualTo(50);
  }

  @Test
  void onlyWritesWhoseReadsChangedRunAgain() {
    Command.Section block = site.buildReceipts(range(0, 100).map(number -> number % 50));
    deliverHint(prepareBlock(block), false);
    applyBlock(otherSite.buildReceipts(IntStream.of(7)));

    assertThat(applyBlock(block)).isEqualTo(2);
  }

  @Test
  void aChangeToAPredecessorReachesTheBlocksPreparedOnIt() {
    Command.Section first = site.buildReceipts(range(0, 20));
    Command.Section second = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(first), false);
    deliverHint(prepareBlock(second), false);
    applyBlock(otherSite.buildReceipts(IntStream.of(7)));

    assertThat(applyBlock(first)).isEqualTo(1);
    assertThat(applyBlock(second)).isEqualTo(1);
  }

  @Test
  void theEffectsOfAPredecessorThatWasNeverOrderedAreNotTrusted() {
    prepareBlock(otherSite.buildReceipts(range(0, 5)));
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), false);

    assertThat(applyBlock(block)).isEqualTo(5);
  }

  @Test
  void aChangeThatHasLeftTheCacheStillOutdatesTheHint() {
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), false);
    applyBlock(otherSite.buildReceipts(IntStream.of(7)));
    evictCaches();

    assertThat(applyBlock(block)).isEqualTo(1);
  }

  @Test
  void aHintMadeAfterItsBlockRanIsInvalidAtALaggingMember() {
    // The first copy is skipped, since it precedes its base. The second has other reads.
    site.buildReceipts(range(0, 1));
    Command.Section block = site.buildReceipts(range(0, 20));
    preparer.addEntry(2, block);
    preparer.addEntry(3, otherSite.buildReceipts(range(0, 20)));
    runTasks();
    deliverHint(prepareBlock(block), false);
    receiver.addEntry(2, block);
    runTasks();

    assertThat(receiver.takeCount("commit_invalid_hints")).isEqualTo(1);
    assertThat(receiver.takeCount("commit_hinted_reads")).isZero();
  }

  @Test
  void aCatalogChangeInvalidatesTheHint() {
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), false);
    Catalog withoutRights = TestBlocks.createCatalog(List.of());
    preparer.publishState(++lastIndex, 0, withoutRights);
    receiver.publishState(lastIndex, 0, withoutRights);

    assertThat(applyBlock(block)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRangeReadSeesTheHintedWritesBeforeIt(boolean isAudited) {
    applyBlock(otherSite.buildReceipts(range(50, 53)));
    // The preparer sees no range read in the first block, and one in the second.
    Command.Section first = site.buildReceiptsAndDeletions(IntStream.of(60, 10, 61, 11));
    deliverHint(prepareBlock(first), isAudited);
    applyBlock(otherSite.buildReceipts(IntStream.of(7)));
    applyBlock(first);
    Command.Section second = site.buildReceiptsAndDeletions(IntStream.of(12, 62));
    deliverHint(prepareBlock(second), isAudited);
    applyBlock(second);

    List<RecordKey> stockKeys =
        receiver.state.readView(
            view ->
                view.listKeys(
                    RecordKey.of("global", "stock/"), RecordKey.of("global", "stock0"), 10));
    assertThat(stockKeys.stream().map(RecordKey::getKey))
        .containsExactly("stock/60-sku", "stock/61-sku", "stock/62-sku", "stock/7-sku");
  }

  @ParameterizedTest
  @ValueSource(strings = {"resolve_exceptions", "check_exception_open", "clear_exception"})
  void aCallSeesTheExceptionsOfItsOwnBlock(String procedure) {
    long exceptionCsn = 2;
    Map<String, ?> args =
        procedure.equals("resolve_exceptions")
            ? Map.of("csns", List.of(exceptionCsn))
            : Map.of("csn", exceptionCsn);
    Command.Section block = site.buildMispredictionBetweenCalls(procedure, args);
    deliverHint(prepareBlock(block), false);
    applyBlock(block);

    assertThat(receiver.takeCount("commit_installed_writes")).isEqualTo(1);
  }

  @Test
  void aDamagedHintIsIgnored() {
    Command.Section block = site.buildReceipts(range(0, 20));
    Hint hint = prepareBlock(block);
    deliverHint(hint.toBuilder().setBodyChecksum(~hint.getBodyChecksum()).build(), false);

    assertThat(applyBlock(block)).isEqualTo(20);
  }

  @Test
  void aHintWithOnlyItsDigestIsIgnored() {
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(
        Hint.newBuilder().setBlockDigest(prepareBlock(block).getBlockDigest()).build(), false);

    assertThat(applyBlock(block)).isEqualTo(20);
  }

  @Test
  void theHintOfTheSameBytesFromAnotherReplicaSetIsNotUsed() {
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), false);
    applyBlock(new Command.Section(Command.Kind.UPLOAD, "b", 0, block.payload()));

    assertThat(receiver.takeCount("commit_used_hints")).isZero();
  }

  @Test
  void anAuditPassesAnOutdatedHint() {
    applyBlock(site.buildReceipts(range(0, 10)));
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), true);
    applyBlock(otherSite.buildReceipts(IntStream.of(7, 17)));
    applyBlock(block);

    assertThat(receiver.takeCount("commit_audited_hints")).isEqualTo(1);
  }

  @Test
  void anAuditReportsAWrongExecution() {
    preparer.publishState(lastIndex, 0, TestBlocks.createCatalog(List.of()));
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), true);

    assertAuditKeepsOwnResult(block);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnauditedWrongExecutionChangesNoRecord(boolean hasVerifier) {
    preparer.publishState(lastIndex, 0, TestBlocks.createCatalog(List.of()));
    Command.Section block = site.buildReceipts(range(0, 20));
    Hint hint = prepareBlock(block);
    receiver.hints.addHint(new HeldHint(hint, "hq-1", /* isAudited= */ false));
    TestMember verifier = createMember();
    if (hasVerifier) {
      verifier.confirmHint(hint, receiver);
      runTasks();
    }
    Command command = new Command(0, 64 << 20, List.of(block));
    TestMember reference = createMember();
    reference.applyWithoutSpeculation(++lastIndex, command);

    receiver.addEntry(lastIndex, command);
    runTasks();

    assertThat(receiver.state.getApplied().index()).isEqualTo(lastIndex);
    assertThat(receiver.listRecords()).isEqualTo(reference.listRecords());
    assertThat(verifier.takeCount("commit_refuted_hints")).isEqualTo(hasVerifier ? 1 : 0);
    assertThat(receiver.takeCount("commit_unconfirmed_hints")).isOne();
  }

  @Test
  void anAuditReportsAWrongStoredValue() {
    applyBlock(site.buildReceipts(range(0, 20)));
    evictCaches();
    CommittedStore store = preparer.state.getStore();
    store.apply(
        List.of(new Effect(RecordKey.of("global", "stock/7-sku"), 8, null)), store.getPosition());
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), true);

    assertAuditKeepsOwnResult(block);
  }

  /** The preparer's store also stands for that of the member which confirms its hint. */
  @Test
  void aWrongValueThatTwoMembersShareChangesNoRecord() {
    applyBlock(site.buildReceipts(range(0, 20)));
    evictCaches();
    CommittedStore store = preparer.state.getStore();
    store.apply(
        List.of(new Effect(RecordKey.of("global", "stock/7-sku"), 8, null)), store.getPosition());
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(prepareBlock(block), false);
    Command command = new Command(0, 64 << 20, List.of(block));
    TestMember reference = createReference(command);

    receiver.addEntry(++lastIndex, command);
    runTasks();

    assertThat(receiver.state.getApplied().csn()).isEqualTo(reference.state.getApplied().csn());
    ExpectedFailure.expectFailure(
        "two-members-confirm-wrong-record",
        () -> assertThat(receiver.listRecords()).isEqualTo(reference.listRecords()));
  }

  @Test
  void randomInterleavingsGiveTheSerialResult() {
    Random random = new Random(1);
    for (int round = 0; round < 150; round++) {
      preparedChanges.clear();
      List<Command.Section> sections = new ArrayList<>();
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        sections.add(site.buildRandomWrites(random, 30));
        deliverHint(prepareBlock(sections.getLast()), random.nextInt(8) == 0);
      }
      sections.add(random.nextInt(sections.size() + 1), otherSite.buildRandomWrites(random, 15));
      applyCommand(new Command(0, 64 << 20, sections));
    }

    assertThat(receiver.takeCount("commit_installed_writes")).isGreaterThan(1000);
    assertThat(receiver.takeCount("commit_restarted_passes")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {300_000, 450_000})
  void aMemoryBudgetStopsAtTheSameWriteWithAHint(int memoryBytes) {
    Command.Section first = site.buildReceipts(range(0, 200).map(number -> number % 2));
    deliverHint(prepareBlock(first), false);
    applyCommand(
        new Command(0, memoryBytes, List.of(first, otherSite.buildReceipts(range(0, 2000)))));

    assertThat(receiver.takeCount("commit_used_hints")).isEqualTo(1);
    assertThat(receiver.state.getApplied().csn()).isBetween(200L, 2199L);
  }

  @Test
  void aBlockThatIsOrderedTwiceIsInstalledOnce() {
    Command.Section block = site.buildReceipts(range(0, 20));
    Hint hint = prepareBlock(block);
    for (int copy = 0; copy < 2; copy++) {
      deliverHint(hint, false);
      applyBlock(block);
    }

    assertThat(receiver.takeCount("commit_installed_writes")).isEqualTo(20);
  }

  @Test
  void aSharedWriteRunsAgainOnlyIfItsReadChanged() {
    applyBlock(otherSite.buildReceipts(range(0, 5)));
    evictCaches();
    List<Call> calls = createOwnReceipts(60);
    range(0, 5).forEach(number -> calls.add(Call.createTransfer("a", "global", number)));
    range(0, 5).forEach(number -> calls.add(Call.createReceipt("a", number)));
    Command.Section block = site.buildPredictedCalls(calls);
    deliverHint(prepareBlock(block), false);
    applyBlock(otherSite.buildReceipts(IntStream.of(3)));

    assertThat(applyBlock(block)).isEqualTo(1);
    assertThat(receiver.takeCount("commit_hinted_executions")).isEqualTo(15);
    assertThat(receiver.takeCount("commit_decoded_blocks")).isZero();
    assertThat(receiver.takeCount("commit_store_reads")).isZero();
  }

  @Test
  void aSharedValueIsNotTakenOnceALaterChangeHasLeftTheCache() {
    List<Call> calls = createOwnReceipts(20);
    calls.add(Call.createReceipt("global", 7));
    Command.Section block = site.buildPredictedCalls(calls);
    deliverHint(prepareBlock(block), false);
    applyBlock(otherSite.buildReceipts(IntStream.of(7)));
    evictCaches();

    assertThat(applyBlock(block)).isEqualTo(1);
  }

  @Test
  void aSharedValueFromAnEntryThatIsStillQueuedIsValidatedInItsTurn() {
    List<Call> calls = createOwnReceipts(20);
    calls.add(Call.createReceipt("global", 7));
    Command.Section block = site.buildPredictedCalls(calls);
    List<Command.Section> earlierBlocks =
        List.of(otherSite.buildReceipts(IntStream.of(7)), otherSite.buildReceipts(IntStream.of(7)));
    preparer.addEntry(2, earlierBlocks.getFirst());
    runTasks();
    deliverHint(prepareBlock(block), false);
    preparer.addEntry(3, earlierBlocks.getLast());
    receiver.addEntry(2, earlierBlocks.getFirst());
    receiver.addEntry(3, earlierBlocks.getLast());
    lastIndex = 3;
    applyBlock(block);

    assertThat(receiver.takeCount("commit_hinted_executions")).isEqualTo(1);
  }

  @Test
  void aChangeToAnInstalledKeyDecodesTheBlock() {
    Command.Section block = site.buildPredictedCalls(createOwnReceipts(20));
    deliverHint(prepareBlock(block), false);
    applyBlock(headquarters.buildPredictedCalls(List.of(Call.createReceipt("a", 3))));

    assertThat(applyBlock(block)).isEqualTo(1);
    assertThat(receiver.takeCount("commit_decoded_blocks")).isEqualTo(1);
  }

  @Test
  void predictedRejectionsAreInstalledWithoutTheBlock() {
    Command.Section block =
        site.buildPredictedCalls(
            range(0, 20)
                .mapToObj(
                    number ->
                        new Call(
                            "release_stock",
                            Map.of("partition", "a", "reservation_id", "r-" + number),
                            0))
                .toList());
    deliverHint(prepareBlock(block), false);

    assertThat(applyBlock(block)).isZero();
    assertThat(receiver.takeCount("commit_installed_writes")).isEqualTo(20);
    assertThat(receiver.takeCount("commit_decoded_blocks")).isZero();
  }

  @Test
  void anAuditReportsAWrongSharedValue() {
    applyBlock(otherSite.buildReceipts(IntStream.of(7)));
    evictCaches();
    CommittedStore store = preparer.state.getStore();
    store.apply(
        List.of(new Effect(RecordKey.of("global", "stock/7-sku"), 1, null)), store.getPosition());
    List<Call> calls = createOwnReceipts(20);
    calls.add(Call.createReceipt("global", 7));
    Command.Section block = site.buildPredictedCalls(calls);
    deliverHint(prepareBlock(block), true);

    assertAuditKeepsOwnResult(block);
  }

  @Test
  void randomBlocksWithRareSharedWritesGiveTheSerialResult() {
    Random random = new Random(2);
    for (int round = 0; round < 200; round++) {
      preparedChanges.clear();
      List<Command.Section> sections = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        sections.add(site.buildPredictedCalls(createRandomCalls(random, "a", 40)));
        deliverHint(prepareBlock(sections.getLast()), random.nextInt(8) == 0);
      }
      sections.add(
          random.nextInt(sections.size() + 1),
          otherSite.buildPredictedCalls(createRandomCalls(random, "global", 6)));
      sections.add(
          random.nextInt(sections.size() + 1),
          headquarters.buildPredictedCalls(createRandomCalls(random, "a", 2)));
      // Commands that are queued together are speculated before their predecessors are applied.
      while (sections.size() > 1 && random.nextInt(3) > 0) {
        Command.Section first = sections.removeFirst();
        preparer.addEntry(++lastIndex, first);
        receiver.addEntry(lastIndex, first);
      }
      applyCommand(new Command(0, 64 << 20, sections));
    }

    for (String name :
        List.of(
            "commit_hinted_executions",
            "commit_decoded_blocks",
            "commit_restarted_passes",
            "commit_rewritten_sessions",
            "commit_final_passes")) {
      assertThat(receiver.takeCount(name)).as(name).isPositive();
    }
    assertThat(receiver.takeCount("commit_installed_writes")).isGreaterThan(5_000);
  }

  private static List<Call> createOwnReceipts(int count) {
    return range(0, count)
        .mapToObj(number -> Call.createReceipt("a", number))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  static List<Call> createRandomCalls(Random random, String partition, int count) {
    return Stream.generate(() -> createRandomCall(random, partition)).limit(count).toList();
  }

  private static Call createRandomCall(Random random, String partition) {
    int skuNumber = random.nextInt(1 + random.nextInt(60));
    String id = "r-" + random.nextInt(40);
    Call call =
        switch (random.nextInt(20)) {
          case 0 ->
              partition.equals("global")
                  ? Call.createTransfer("global", "b", skuNumber)
                  : Call.createTransfer("global", partition, skuNumber);
          case 1 -> Call.createReceipt("global", skuNumber);
          case 2, 3, 4, 5, 6 ->
              new Call("release_stock", Map.of("partition", partition, "reservation_id", id), 0);
          case 7, 8, 9, 10, 11, 12, 13, 14, 15 ->
              new Call(
                  "reserve_stock",
                  Map.of(
                      "partition",
                      partition,
                      "sku",
                      skuNumber + "-sku",
                      "reservation_id",
                      id,
                      "quantity",
                      1L),
                  0);
          default -> Call.createReceipt(partition, skuNumber);
        };
    return new Call(
        call.procedure(), call.args(), random.nextInt(6) == 0 ? random.nextInt(1, 4) : 0);
  }

  private TestMember createMember() {
    return new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, tasks::add, tasks::add);
  }

  private Hint prepareBlock(Command.Section block) {
    List<Hint> hints = new ArrayList<>();
    preparer
        .createProducer(hints::add)
        .prepareBlock(
            block,
            List.copyOf(preparedChanges),
            /* keepsChanges= */ true,
            result -> preparedChanges.addFirst(result.changes()));
    runTasks();
    return hints.getFirst();
  }

  private void deliverHint(Hint hint, boolean isAudited) {
    receiver.hints.addHint(new HeldHint(hint, "hq-1", isAudited));
    preparer.confirmHint(hint, receiver);
    runTasks();
  }

  /** Returns the receiver's executions. The preparer holds no hint, so it executes every write. */
  private long applyBlock(Command.Section block) {
    return applyCommand(new Command(0, 64 << 20, List.of(block)));
  }

  private long applyCommand(Command command) {
    receiver.takeCount("commit_store_reads");
    appliedCommands.add(command);
    preparer.addEntry(++lastIndex, command);
    receiver.addEntry(lastIndex, command);
    runTasks();
    assertThat(receiver.state.getApplied().index()).isEqualTo(lastIndex);
    assertThat(receiver.listRecords()).isEqualTo(preparer.listRecords());
    assertThat(receiver.loggedSections)
        .usingElementComparator((left, right) -> left.hasSameVerdicts(right) ? 0 : 1)
        .isEqualTo(preparer.loggedSections);
    assertThat(receiver.takeCount("commit_peer_differences")).isZero();
    assertThat(preparer.takeCount("commit_refuted_hints")).isZero();
    receiver.loggedSections.clear();
    preparer.loggedSections.clear();
    return receiver.takeCount("commit_executions");
  }

  /** The receiver reports the hint of {@code block}, and ends as a member without hints does. */
  private void assertAuditKeepsOwnResult(Command.Section block) {
    Command command = new Command(0, 64 << 20, List.of(block));
    receiver.addEntry(++lastIndex, command);
    runTasks();
    TestMember reference = createReference(command);

    assertThat(receiver.takeCount("commit_peer_differences")).isPositive();
    assertThat(receiver.listRecords()).isEqualTo(reference.listRecords());
  }

  /** Returns a member without hints that has applied the earlier commands and {@code command}. */
  private TestMember createReference(Command command) {
    TestMember reference = createMember();
    appliedCommands.add(command);
    range(0, appliedCommands.size())
        .forEach(
            index -> reference.applyWithoutSpeculation(index + 2L, appliedCommands.get(index)));
    return reference;
  }

  private void evictCaches() {
    long csn = receiver.state.getApplied().csn();
    applyBlock(otherSite.buildReceipts(range(1000, 1200)));
    applyBlock(otherSite.buildReceipts(range(1000, 1200)));
    assertThat(receiver.state.getCache().holdsAllChangesAfter(csn)).isFalse();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
