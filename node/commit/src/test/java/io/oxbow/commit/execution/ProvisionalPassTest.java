package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.execution.TestBlocks.Call;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.log.Command;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member whose workers write verdicts must store the same bytes as one that never speculates. */
final class ProvisionalPassTest {
  /** A block of this many writes counts as backlog. */
  private static final int LARGE_WRITE_COUNT = 300;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TestMember member = createMember();
  private final TestMember reference = createMember();
  private final TestBlocks site = new TestBlocks("a");
  private final TestBlocks otherSite = new TestBlocks("b");
  private long lastIndex = 1;

  @Test
  void aChangedReadRunsOnlyItsWriteOnTheExecutor() {
    applyTogether(site.buildReceipts(range(0, 10)), otherSite.buildReceipts(range(0, 10)));
    member.takeCount("commit_confirmed_passes");
    member.takeCount("commit_serial_executions");
    applyTogether(site.buildReceipts(IntStream.of(7)), otherSite.buildReceipts(range(0, 10)));

    assertThat(member.takeCount("commit_confirmed_passes")).isEqualTo(2);
    assertThat(member.takeCount("commit_serial_executions")).isEqualTo(1);
  }

  @Test
  void aRepeatedWriteThatReachesALaterWritesKeyRepeatsThatToo() {
    Map<String, ?> move =
        Map.of(
            "partition", "global", "pallet_id", "p", "from", "A", "to", "B", "to_partition", "a");

    // Speculation finds no pallet to move, so only the second creation accesses the partition a.
    applyTogether(
        otherSite.buildPredictedCalls(List.of(createPallet("global"))),
        site.buildPredictedCalls(List.of(new Call("move_pallet", move, 0), createPallet("a"))));

    assertThat(member.takeCount("commit_confirmed_passes")).isEqualTo(2);
    assertThat(member.takeCount("commit_serial_executions")).isGreaterThanOrEqualTo(2);
  }

  @Test
  void smallBlocksWaitForTheirPredecessorsOnlyBeyondTheNextFewCommands() {
    List<Command.Section> blocks = new ArrayList<>();
    range(0, 8).forEach(index -> blocks.add(site.buildReceipts(IntStream.of(index))));
    applyTogether(blocks.toArray(Command.Section[]::new));

    assertThat(member.takeCount("commit_confirmed_passes")).as("the first").isEqualTo(1);

    blocks.clear();
    blocks.add(otherSite.buildReceipts(IntStream.of(20)));
    range(0, 7).forEach(index -> blocks.add(site.buildReceipts(IntStream.of(index))));
    blocks.add(otherSite.buildReceipts(IntStream.of(21)));
    applyTogether(blocks.toArray(Command.Section[]::new));

    assertThat(member.takeCount("commit_confirmed_passes")).as("also the ninth").isEqualTo(3);
  }

  @Test
  void aWrongStartCsnNeedsAFinalPass() {
    Command.Section block = site.buildReceipts(range(0, 5));
    applyTogether(block);
    member.takeCount("commit_confirmed_passes");
    // The second copy takes no CSN.
    applyTogether(block, otherSite.buildReceipts(range(10, 15)));

    assertThat(member.takeCount("commit_confirmed_passes")).isZero();
  }

  @Test
  void aChangedOriginNeedsAFinalPass() {
    Command.Section block = site.buildReceipts(range(0, 5));
    applyTogether(block, block);

    assertThat(member.takeCount("commit_confirmed_passes")).isEqualTo(1);
    assertThat(member.state.getApplied().csn()).isEqualTo(5);
  }

  @Test
  void aDependencyThatOnlyARewriteReachesNeedsAFinalPass() {
    applyTogether(site.buildReceipts(range(0, 10)), otherSite.buildReceipts(range(1, 10)));
    member.takeCount("commit_final_passes");
    applyTogether(otherSite.buildReceipts(range(0, 1)), site.buildDependencyOnALaterWrite());

    assertThat(member.takeCount("commit_final_passes")).isEqualTo(1);
  }

  @Test
  void randomContendedBlocksGiveTheSerialResult() {
    Random random = new Random(1);
    for (int round = 0; round < 400; round++) {
      List<Command.Section> blocks = new ArrayList<>();
      for (int count = random.nextInt(2, 4); count > 0; count--) {
        TestBlocks source = (round + count) % 2 == 0 ? site : otherSite;
        blocks.add(source.buildRandomWrites(random, random.nextInt(1, 16)));
        if (random.nextBoolean()) {
          deliverHint(blocks.getLast());
        }
      }
      applyTogether(blocks.toArray(Command.Section[]::new));
    }

    assertThat(member.takeCount("commit_confirmed_passes")).isGreaterThan(400);
    assertThat(member.takeCount("commit_rewritten_sessions")).isGreaterThan(20);
    assertThat(member.takeCount("commit_final_passes")).isGreaterThan(20);
  }

  @Test
  void aPreviewIsAppliedOnlyOnceItIsCommitted() {
    Command.Section block = site.buildReceipts(range(0, LARGE_WRITE_COUNT));
    deliverHint(block);
    member.previewEntry(lastIndex + 1, 1, new Command(0, 64 << 20, List.of(block)));
    runTasks();
    assertThat(member.takeCount("commit_used_hints")).isEqualTo(1);
    assertThat(member.state.getApplied().csn()).isZero();

    applyTogether(block);
    assertThat(member.takeCount("commit_missing_hints")).isZero();
    assertThat(member.takeCount("commit_confirmed_passes")).isEqualTo(1);
  }

  @Test
  void aPreviewWaitsForItsHintUntilTheCommit() {
    Command.Section block = site.buildReceipts(range(0, LARGE_WRITE_COUNT));
    member.previewEntry(lastIndex + 1, 1, new Command(0, 64 << 20, List.of(block)));
    runTasks();
    deliverHint(block);
    applyTogether(block);

    assertThat(member.takeCount("commit_used_hints")).isEqualTo(1);
  }

  @Test
  void replacedPreviewsLeaveNoTrace() {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      List<Command.Section> blocks = new ArrayList<>();
      for (int count = 0; count < 3; count++) {
        blocks.add(
            (random.nextBoolean() ? site : otherSite)
                .buildRandomWrites(random, random.nextInt(4) == 0 ? 4 : LARGE_WRITE_COUNT));
        deliverHint(blocks.getLast());
      }
      // Each attempt is a leader's log, which may end with entries that are never committed.
      for (int attempt = 0; attempt < 3; attempt++) {
        int term = 1;
        for (int offset = 0; offset <= random.nextInt(blocks.size()); offset++) {
          term = random.nextInt(3) == 0 ? 2 : term;
          Command.Section block = blocks.get(term == 1 ? offset : random.nextInt(blocks.size()));
          member.previewEntry(
              lastIndex + 1 + offset, term, new Command(0, 64 << 20, List.of(block)));
        }
        for (int count = random.nextInt(8); count > 0 && !tasks.isEmpty(); count--) {
          tasks.remove().run();
        }
      }
      applyTogether(blocks.toArray(Command.Section[]::new));
    }

    assertThat(member.takeCount("commit_used_hints")).isGreaterThan(60);
    assertThat(member.takeCount("commit_missing_hints"))
        .as("taken by replaced previews")
        .isPositive();
  }

  private TestMember createMember() {
    return new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, tasks::add, tasks::add);
  }

  private static Call createPallet(String partition) {
    return new Call(
        "create_pallet", Map.of("partition", partition, "pallet_id", "p", "location", "A"), 0);
  }

  private void deliverHint(Command.Section block) {
    reference
        .createProducer(
            hint -> {
              member.hints.addHint(new HeldHint(hint, "hq-1", false));
              reference.confirmHint(hint, member);
            })
        .prepareBlock(block, List.of(), /* keepsChanges= */ false, _ -> {});
    runTasks();
  }

  /** The member speculates the blocks of different sites before it applies any. */
  private void applyTogether(Command.Section... blocks) {
    for (Command.Section block : blocks) {
      Command command = new Command(0, 64 << 20, List.of(block));
      member.addEntry(++lastIndex, command);
      reference.applyWithoutSpeculation(lastIndex, command);
    }
    runTasks();
    assertThat(member.listRecords()).isEqualTo(reference.listRecords());
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
