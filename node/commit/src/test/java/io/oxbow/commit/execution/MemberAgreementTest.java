package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.TestBlocks.Call;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.execution.supply.UnpredictedReads;
import io.oxbow.commit.execution.supply.ValueSupplier;
import io.oxbow.commit.hints.HintAssumptions;
import io.oxbow.commit.hints.HintConfirmation;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.log.Command;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member that uses hints, supplied values and provisional passes must store the same bytes as one
 * that runs a single final pass, even if their preparer holds wrong records or computes wrong
 * results.
 */
final class MemberAgreementTest {
  private static final long MEMORY_BYTES = 64 << 20;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TestMember preparer = createMember();
  private final TestMember verifier = createMember();
  private final TestMember receiver = createMember();
  private final TestMember reference = createMember();
  private final TestBlocks site = new TestBlocks("a");
  private final TestBlocks otherSite = new TestBlocks("b");
  private final UnpredictedReads unpredictedReads = new UnpredictedReads();

  /** The commands from the log index 2 on. */
  private final List<Command> log = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "global, true, true", "global, true, false", "global, false, true", "global, false, false",
    "a, true, true", "a, true, false", "a, false, true", "a, false, false"
  })
  void aHintOnAWrongValueIsReportedAndChangesNoRecord(
      String partition, boolean isCached, boolean isVerifierCurrent) {
    appendBlock(site.buildPredictedCalls(createReceipts(partition)));
    evictCaches();
    alterStock(RecordKey.of(partition, "stock/7-sku"), /* isDeleted= */ false);
    if (isCached) {
      // The preparer's wrong value then has a new version, and is in every member's cache.
      appendBlock(site.buildPredictedCalls(createReceipts(partition)));
      applyAndCompare();
    }
    Command.Section block = site.buildPredictedCalls(createReceipts(partition));
    // A new member derives the results, but confirms none of the records.
    deliverHint(prepareHint(block), isVerifierCurrent ? verifier : createMember());
    appendBlock(block);

    applyAndCompare();

    assertThat(receiver.takeCount("commit_installed_writes")).isGreaterThanOrEqualTo(19);
    assertThat(receiver.takeCount("commit_peer_differences")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongSuppliedValueIsReportedAndChangesNoRecord(boolean isDeleted) {
    appendBlock(site.buildReceipts(range(0, 20)));
    evictCaches();
    alterStock(RecordKey.of("global", "stock/7-sku"), isDeleted);
    Command.Section block = site.buildReceipts(range(0, 20));
    supplyValues(block);
    appendBlock(block);

    applyAndCompare();

    assertThat(receiver.takeCount("commit_supplied_reads")).isGreaterThanOrEqualTo(19);
    assertThat(verifier.takeCount("commit_peer_differences")).isOne();
  }

  @Test
  void aHintWithAnyWrongByteIsRefused() {
    appendBlock(site.buildPredictedCalls(createReceipts("global")));
    catchUp(verifier);
    Hint hint = prepareHint(site.buildPredictedCalls(createReceipts("global")));
    ByteReader input = HintFormat.openBody(hint, HintFormat.MAX_BODY_BYTES);
    var _ = HintAssumptions.readFrom(input);
    List<HintConfirmation> confirmations = new ArrayList<>();

    for (int offset = input.getPosition(); offset < hint.getBodyBytes(); offset++) {
      verifier.storeVerifier.verifyHint(flipBit(hint, offset), confirmations::add);
      runTasks();
    }
    verifier.storeVerifier.verifyHint(hint, confirmations::add);
    runTasks();

    assertThat(confirmations.removeLast().hasSameBody()).isTrue();
    assertThat(confirmations)
        .hasSize(hint.getBodyBytes() - input.getPosition())
        .noneMatch(HintConfirmation::hasSameBody);
    assertThat(verifier.takeCount("commit_refuted_hints")).isEqualTo(confirmations.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void copiesPartsAndLeaderChangesGiveTheResultOfOneFinalPass(long seed) {
    Random random = new Random(seed);
    int wrongHintCount = 0;
    for (int round = 0; round < 60; round++) {
      // Each block is prepared on the earlier ones of its round, before any of them is ordered.
      List<Command.Section> blocks = new ArrayList<>();
      List<Predecessor> predecessors = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        TestBlocks source = random.nextBoolean() ? site : otherSite;
        blocks.add(
            random.nextBoolean()
                ? source.buildRandomWrites(random, random.nextInt(1, 30))
                : source.buildCopies(random.nextBoolean() ? site : otherSite, random));
        Hint hint = prepareHint(blocks.getLast(), predecessors);
        boolean isWrong = random.nextInt(8) == 0;
        wrongHintCount += isWrong ? 1 : 0;
        int offset = random.nextInt(hint.getBodyBytes() / 2, hint.getBodyBytes());
        deliverHint(isWrong ? flipBit(hint, offset) : hint, verifier);
      }
      // A stable sort keeps each site's order, and lets a copy precede its original.
      if (random.nextBoolean()) {
        blocks.sort(Comparator.comparing(Command.Section::replicaSet).reversed());
      }
      if (random.nextInt(4) == 0) {
        // A deposed leader's entry is speculated, and then replaced.
        catchUp(receiver);
        receiver.previewEntry(
            log.size() + 2, 2, new Command(0, MEMORY_BYTES, blocks.subList(0, 1)));
        runTasks();
      }
      for (Command.Section block : blocks) {
        switch (random.nextInt(8)) {
          case 0 -> appendBlock(TestBlocks.buildFirstPart(block, random));
          case 1 -> appendBlock(block);
          default -> {}
        }
        appendBlock(block);
      }
      if (random.nextBoolean()) {
        catchUp(verifier);
      }
      if (random.nextBoolean()) {
        applyAndCompare();
      }
      if (random.nextInt(15) == 0) {
        evictCaches();
      }
    }

    applyAndCompare();
    assertThat(verifier.takeCount("commit_refuted_hints")).isPositive().isEqualTo(wrongHintCount);
    assertThat(receiver.takeCount("commit_peer_differences")).isZero();
    for (String name :
        List.of("commit_installed_writes", "commit_restarted_passes", "commit_final_passes")) {
      assertThat(receiver.takeCount(name)).as(name).isPositive();
    }
  }

  @Test
  void aHintOfRelease07IsNotUsed() {
    Command.Section block = site.buildReceipts(range(0, 20));
    deliverHint(convertToRelease07(prepareHint(block)), verifier);
    appendBlock(block);

    applyAndCompare();

    assertThat(receiver.takeCount("commit_invalid_hints")).isOne();
    assertThat(receiver.takeCount("commit_installed_writes")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void randomCommandsGiveTheResultOfOneFinalPass(long seed, boolean hasWrongRecords) {
    Random random = new Random(seed);
    int hintVersion = Command.selectFormatVersion(TestBlocks.CATALOG);
    for (int round = 0; round < 150; round++) {
      TestBlocks source = random.nextBoolean() ? site : otherSite;
      Command.Section block =
          random.nextBoolean()
              ? source.buildRandomWrites(random, random.nextInt(1, 30))
              : source.buildPredictedCalls(
                  HintValidationTest.createRandomCalls(
                      random, source.equals(site) ? "a" : "b", random.nextInt(1, 40)));
      switch (random.nextInt(8)) {
        case 0 -> deliverHint(convertToRelease07(prepareHint(block)), verifier);
        case 1, 2 -> supplyValues(block);
        default -> deliverHint(prepareHint(block), random.nextInt(4) > 0 ? verifier : null);
      }
      // The commands of releases 0.7.0 and 0.8.0 have the versions 4 and 5.
      int version = random.nextInt(4) > 0 ? hintVersion : random.nextInt(4, 6);
      appendCommand(new Command(round, MEMORY_BYTES, List.of(block), version));
      if (random.nextBoolean()) {
        catchUp(verifier);
      }
      if (random.nextBoolean()) {
        applyAndCompare();
      }
      if (random.nextInt(15) == 0) {
        evictCaches();
        List<RecordKey> stockKeys =
            preparer.listRecords().stream()
                .filter(record -> !record.isDeletion())
                .map(Effect::key)
                .filter(key -> key.getKey().matches("stock/(sku-\\d+|\\d\\d?-sku)"))
                .toList();
        for (int count = 0; hasWrongRecords && !stockKeys.isEmpty() && count < 4; count++) {
          alterStock(stockKeys.get(random.nextInt(stockKeys.size())), random.nextInt(4) == 0);
        }
      }
    }

    applyAndCompare();
    for (String name :
        List.of(
            "commit_installed_writes",
            "commit_hinted_executions",
            "commit_hinted_reads",
            "commit_unconfirmed_hints",
            "commit_supplied_reads",
            "commit_confirmed_passes",
            "commit_final_passes")) {
      assertThat(receiver.takeCount(name)).as(name).isPositive();
    }
    assertThat(verifier.takeCount("commit_refuted_hints")).isZero();
    long differenceCount =
        receiver.takeCount("commit_peer_differences")
            + verifier.takeCount("commit_peer_differences");
    assertThat(differenceCount > 0).isEqualTo(hasWrongRecords);
  }

  /** Release 0.7.0 lacks the flag, and the checksums to which it refers. */
  private static Hint convertToRelease07(Hint hint) {
    assertThat(HintFormat.openBody(hint, HintFormat.MAX_BODY_BYTES).getBuffer()[0])
        .as("release 0.7.0 stops on any other version")
        .isEqualTo((byte) 2);
    return hint.toBuilder().clearHasBaseChecksums().build();
  }

  /** Returns receipts of 20 SKUs at the site, and one of SKU 7 in {@code partition}. */
  private static List<Call> createReceipts(String partition) {
    List<Call> calls = new ArrayList<>();
    range(0, 20).forEach(number -> calls.add(Call.createReceipt("a", number)));
    calls.add(Call.createReceipt(partition, 7));
    return calls;
  }

  /** Changes the preparer's stored record under its version, as bad memory would. */
  private void alterStock(RecordKey key, boolean isDeleted) {
    CommittedStore store = preparer.state.getStore();
    Effect record = store.get(key);
    if (record != null) {
      String json = Values.toJson(record.getLiveValue());
      byte[] value = Values.fromJson(json.replaceFirst("\"available\":\\d+", "\"available\":999"));
      store.apply(
          List.of(new Effect(key, record.version(), isDeleted ? null : value)),
          store.getPosition());
    }
  }

  /** Returns the hint of a preparer that computed a wrong body, and then its checksum. */
  private static Hint flipBit(Hint hint, int offset) {
    byte[] bytes = HintFormat.decompressBody(hint, HintFormat.MAX_BODY_BYTES);
    bytes[offset] ^= 1;
    ByteWriter body = new ByteWriter(bytes.length);
    body.writeRaw(bytes);
    return HintFormat.compressBody(hint.getBlockDigest(), body)
        .setDerivation(hint.getDerivation())
        .build();
  }

  private Hint prepareHint(Command.Section block) {
    return prepareHint(block, new ArrayList<>());
  }

  /** Adds the changes of {@code block} to {@code predecessors}. */
  private Hint prepareHint(Command.Section block, List<Predecessor> predecessors) {
    List<Hint> hints = new ArrayList<>();
    preparer
        .createProducer(hints::add)
        .prepareBlock(
            block,
            List.copyOf(predecessors),
            /* keepsChanges= */ true,
            preparation -> predecessors.addFirst(preparation.changes()));
    runTasks();
    return hints.getFirst();
  }

  /** The confirmation is lost if {@code confirmingMember} is null. */
  private void deliverHint(Hint hint, TestMember confirmingMember) {
    receiver.hints.addHint(new HeldHint(hint, "hq-1", /* isAudited= */ false));
    if (confirmingMember != null) {
      confirmingMember.confirmHint(hint, receiver);
      runTasks();
    }
  }

  private void supplyValues(Command.Section block) {
    List<ValueBatch> batches = new ArrayList<>();
    preparer
        .createSearch(unpredictedReads)
        .findValues(ValueSupplier.decodeWrites(List.of(block.payload())), batches::add);
    runTasks();
    verifier.storeVerifier.verifyValues(
        batches.getFirst(), "hq-1", receiver.state.getSuppliedValues()::addBatch);
    runTasks();
  }

  private void appendBlock(Command.Section block) {
    appendCommand(new Command(0, MEMORY_BYTES, List.of(block)));
  }

  /** The verifier and the receiver lag until they catch up. */
  private void appendCommand(Command command) {
    log.add(command);
    preparer.applyWithoutSpeculation(log.size() + 1, command);
    reference.applyWithoutSpeculation(log.size() + 1, command);
  }

  private void evictCaches() {
    appendBlock(otherSite.buildReceipts(range(1000, 1200)));
    appendBlock(otherSite.buildReceipts(range(1000, 1200)));
    catchUp(verifier);
    applyAndCompare();
  }

  private void catchUp(TestMember member) {
    for (long index = member.state.getApplied().index(); index <= log.size(); index++) {
      member.addEntry(index + 1, log.get((int) index - 1));
    }
    runTasks();
  }

  private void applyAndCompare() {
    catchUp(receiver);
    assertThat(receiver.listRecords()).isEqualTo(reference.listRecords());
    assertThat(receiver.loggedSections)
        .usingElementComparator((left, right) -> left.hasSameVerdicts(right) ? 0 : 1)
        .isEqualTo(reference.loggedSections);
    receiver.loggedSections.clear();
    reference.loggedSections.clear();
  }

  private TestMember createMember() {
    return new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, tasks::add, tasks::add);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
