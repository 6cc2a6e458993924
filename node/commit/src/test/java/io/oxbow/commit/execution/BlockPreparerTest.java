package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.prepare.BlockPreparer;
import io.oxbow.commit.execution.prepare.BlockPreparer.UploadStream;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.replication.wire.Hint;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BlockPreparerTest {
  private static final int MAX_LOOKAHEAD = WorkingSet.MAX_PREDECESSOR_COUNT + 1;

  private final Simulation simulation = new Simulation(1);
  private final List<Runnable> diskReads = new ArrayList<>();
  private final List<Hint> hints = new ArrayList<>();
  private final TestMember member =
      new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, Runnable::run, diskReads::add);
  private final List<byte[]> suppliedPayloads = new ArrayList<>();
  private final BlockPreparer preparer =
      new BlockPreparer(
          simulation.addNode("hq-1", "hq").start(),
          PipelineSettings.DEFAULTS,
          member.createProducer(hints::add),
          () -> this.executionDelayMicros,
          suppliedPayloads::add);
  private final UploadStream stream = preparer.openStream("a");
  private final List<Integer> releasedNumbers = new ArrayList<>();
  private final List<ByteString> digests = new ArrayList<>();
  private int blockCount;
  private int executionDelayMicros;

  @Test
  void aLargeLiveBlockGetsValuesInPlaceOfAHintWhileBacklogArrives() {
    byte[] payload = createLargePayload();
    UploadStream liveStream = preparer.openStream("b");
    addBlock(stream, createLargePayload());
    liveStream.addBlock(payload, /* isLive= */ true, () -> releasedNumbers.add(-1));
    assertThat(releasedNumbers).containsExactly(-1);
    assertThat(suppliedPayloads).containsExactly(payload);

    simulation.runFor(1_000);
    liveStream.addBlock(createLargePayload(), /* isLive= */ true, () -> releasedNumbers.add(-2));
    simulation.runFor(100);
    assertThat(releasedNumbers).containsExactly(-1, 0, -2);
    assertThat(countPreparedBlocks()).isEqualTo(2);
  }

  @Test
  void aSmallBlockWaitsOnlyForEarlierBlocksOfItsLink() {
    addBlock(stream, createLargePayload());
    addBlock(stream, new byte[10]);
    addBlock(preparer.openStream("b"), new byte[10]);
    assertThat(releasedNumbers).containsExactly(2);

    simulation.runFor(100);
    assertThat(releasedNumbers).containsExactly(2, 0, 1);
    assertThat(countPreparedBlocks()).isEqualTo(1);
  }

  @Test
  void aBlockThatCompressesWellGetsAHint() {
    byte[] payload = new TestBlocks("a").buildReceipts(range(0, 400).map(_ -> 7)).payload();
    assertThat(payload).hasSizeLessThan(PipelineSettings.DEFAULTS.preparedBlockBytes());
    addBlock(stream, payload);

    assertThat(releasedNumbers).isEmpty();
  }

  @Test
  void theLookaheadAdvancesAsBlocksAreAppliedOrTimeOut() {
    range(0, 15).forEach(_ -> addBlock(stream, createLargePayload()));
    simulation.runFor(1_000);
    assertThat(releasedNumbers).hasSize(MAX_LOOKAHEAD);

    preparer.reportApplied(List.of(digests.get(1)));
    simulation.runFor(1_000);
    assertThat(releasedNumbers).hasSize(MAX_LOOKAHEAD + 2);

    simulation.runFor(5_000);
    assertThat(releasedNumbers).hasSize(15).isSorted();
  }

  @Test
  void theEarliestLinksAreServedAheadUntilTheirChainsAreLong() {
    executionDelayMicros = Integer.MAX_VALUE;
    List<UploadStream> streams = range(0, 6).mapToObj(_ -> preparer.openStream("a")).toList();
    streams.forEach(each -> each.getBacklog().setUnsentWriteCount(1_000));
    streams.forEach(each -> addBlock(each, createLargePayload()));
    simulation.runFor(100);
    releasedNumbers.clear();
    preparer.setQueuedBlockCount(0);
    streams.forEach(each -> range(0, 8).forEach(_ -> addBlock(each, createLargePayload())));
    for (int count = 0; count < 10; count++) {
      simulation.runFor(10);
      preparer.setQueuedBlockCount(0);
    }

    // Three run at once. The blocks of the link with index i have the numbers from 6 + 8 * i.
    assertThat(releasedNumbers.subList(0, 15)).allMatch(number -> number < 6 + 8 * 3);
    assertThat(releasedNumbers.indexOf(6 + 8 * 5)).isPositive();
    assertThat(releasedNumbers.subList(0, releasedNumbers.indexOf(6 + 8 * 5)))
        .doesNotContain(6 + 7);
  }

  @Test
  void aBlockAndItsSuccessorsAwaitItsConfirmation() {
    TestMember member =
        new TestMember(new SimulatedDisk(2), TestBlocks.CATALOG, Runnable::run, Runnable::run);
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    UploadStream held =
        new BlockPreparer(
                simulation.addNode("hq-2", "hq").start(),
                PipelineSettings.DEFAULTS,
                member.createProducer(
                    hints::add, () -> hints.size() == 2 ? confirmation : CompletableFuture.allOf()),
                () -> 0,
                _ -> {})
            .openStream("a");
    TestBlocks blocks = new TestBlocks("a");
    addBlock(held, blocks.buildReceipts(range(400, 800)).payload());
    addBlock(held, blocks.buildReceipts(range(0, 400)).payload());
    addBlock(held, new byte[10]);
    addBlock(held, blocks.buildReceipts(range(800, 1_200)).payload());
    simulation.runFor(100);
    assertThat(hints).hasSize(3);
    assertThat(releasedNumbers).containsExactly(0);

    confirmation.complete(null);
    simulation.runFor(10);
    assertThat(releasedNumbers).containsExactly(0, 1, 2, 3);
  }

  @Test
  void linksWhoseBlocksAreNotOrderedDoNotStarveAnother() {
    for (int count = 0; count < 10; count++) {
      UploadStream other = preparer.openStream("b");
      range(0, MAX_LOOKAHEAD).forEach(_ -> addBlock(other, createLargePayload()));
    }
    simulation.runFor(1_000);
    assertThat(releasedNumbers).hasSizeLessThan(blockCount);

    addBlock(stream, createLargePayload());
    simulation.runFor(100);
    assertThat(releasedNumbers).endsWith(blockCount - 1);
  }

  @Test
  void noBlockIsPreparedWhileEnoughAreQueuedAtTheLeader() {
    preparer.setQueuedBlockCount(20);
    range(0, 25).forEach(_ -> addBlock(preparer.openStream("a"), createLargePayload()));
    simulation.runFor(300);
    assertThat(releasedNumbers).hasSize(11);

    preparer.setQueuedBlockCount(0);
    simulation.runFor(300);
    assertThat(releasedNumbers).hasSize(22);

    simulation.runFor(2_000);
    assertThat(releasedNumbers).hasSize(25);
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "30000, 4", "250000, 3"})
  void fewerBlocksArePreparedAtOnceWhileOrderedCommandsWait(int delayMicros, int expectedCount) {
    executionDelayMicros = delayMicros;
    for (int seed = 0; seed < 10; seed++) {
      byte[] payload = new TestBlocks("a").buildReceipts(new Random(seed).ints(1_000)).payload();
      addBlock(preparer.openStream("a"), payload);
    }
    // The disk reads are held back, so no preparation ends.
    simulation.runFor(300);
    while (!diskReads.isEmpty()) {
      diskReads.removeFirst().run();
    }

    assertThat(hints).hasSize(expectedCount);
  }

  @Test
  void aSmallHintStoreShortensTheLookahead() {
    TestMember diskMember =
        new TestMember(new SimulatedDisk(2), TestBlocks.CATALOG, Runnable::run, Runnable::run);
    PipelineSettings settings = TestMember.createSettings();
    UploadStream limited =
        new BlockPreparer(
                simulation.addNode("hq-2", "hq").start(),
                settings,
                diskMember.createProducer(hints::add),
                () -> 0,
                _ -> {})
            .openStream("a");
    TestBlocks blocks = new TestBlocks("a");
    range(0, MAX_LOOKAHEAD)
        .forEach(
            seed ->
                addBlock(limited, blocks.buildReceipts(new Random(seed).ints(1_000)).payload()));
    simulation.runFor(1_000);

    assertThat(hints).hasSizeBetween(1, MAX_LOOKAHEAD - 1);
    assertThat(5L * hints.stream().mapToLong(Hint::getSerializedSize).sum())
        .isLessThan(settings.getHintStoreBytes());
  }

  @Test
  void aClosedLinkReleasesNothing() {
    addBlock(stream, createLargePayload());
    addBlock(stream, new byte[10]);
    stream.close();
    simulation.runFor(10_000);

    assertThat(releasedNumbers).isEmpty();
  }

  @Test
  void blocksPassWithoutHintsWhileTheDiskStalls() {
    addBlock(stream, new TestBlocks("a").buildReceipts(new Random(1).ints(1_000)).payload());
    addBlock(stream, createLargePayload());
    simulation.runFor(1_000);
    assertThat(releasedNumbers).isEmpty();

    simulation.runFor(2_000);
    assertThat(releasedNumbers).containsExactly(0, 1);
    assertThat(hints).isEmpty();

    while (!diskReads.isEmpty()) {
      diskReads.removeFirst().run();
    }
    simulation.runFor(100);
    addBlock(stream, createLargePayload());
    simulation.runFor(100);
    assertThat(releasedNumbers).containsExactly(0, 1, 2);
    assertThat(countPreparedBlocks()).isEqualTo(2);
    assertThat(hints).hasSize(1);
  }

  /** The block is malformed, and so gets no hint, which must not keep it from its turn. */
  private byte[] createLargePayload() {
    byte[] payload = new byte[PipelineSettings.DEFAULTS.preparedBlockBytes()];
    new Random(blockCount).nextBytes(payload);
    return payload;
  }

  private long countPreparedBlocks() {
    return simulation.getNode("hq-1").getMetrics().getCount("commit_prepared_blocks");
  }

  private void addBlock(UploadStream target, byte[] payload) {
    int number = blockCount++;
    digests.add(
        HintFormat.computeDigest(new Command.Section(Command.Kind.UPLOAD, "a", 0, payload)));
    target.addBlock(payload, /* isLive= */ false, () -> releasedNumbers.add(number));
  }
}
