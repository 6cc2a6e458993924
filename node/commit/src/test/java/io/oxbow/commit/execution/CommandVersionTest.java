package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.log.Command;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.replication.LaterCopies;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an upgrade, some members replay commands that others have flushed as release 0.1.0. */
final class CommandVersionTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "3, 1"})
  void onlyNewCommandsWriteSessionMarks(int commandVersion, int expectedMarkCount) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    TestMember member =
        new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, tasks::add, tasks::add);
    List<Command.Section> sections = List.of(new TestBlocks("a").buildReceipts(range(0, 3)));
    member.addEntry(2, new Command(0, 64 << 20, sections, commandVersion));
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(member.state.getApplied().csn()).isEqualTo(3);
    assertThat(member.listRecords().stream().map(Effect::key).filter(SessionMarks::isMark))
        .hasSize(expectedMarkCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void restoreInsideAnEntryMarksItsKeptWrites(int commandVersion) {
    try (TestMember member = runEntry(commandVersion, 64 << 20, /* maxCsn= */ 2)) {
      assertThat(member.state.getApplied().csn()).isEqualTo(2);
      assertThat(countFirstCopies(member)).isEqualTo(2);
    }
  }

  /** A site node allows for the missing marks; see {@code FollowedAuthorizations}. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void onlyNewCommandsMarkAnEntryThatABudgetInterrupted(int commandVersion) {
    try (TestMember member = runEntry(commandVersion, /* memoryBytes= */ 1 << 10, Long.MAX_VALUE)) {
      long csn = member.state.getApplied().csn();
      assertThat(csn).isBetween(1L, 99L);
      assertThat(countFirstCopies(member)).isEqualTo(commandVersion < 3 ? 0 : csn);
    }
  }

  private static TestMember runEntry(int commandVersion, long memoryBytes, long maxCsn) {
    TestMember member =
        new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, Runnable::run, Runnable::run);
    List<Command.Section> sections = List.of(new TestBlocks("a").buildReceipts(range(0, 100)));
    member.applyThroughCsn(2, new Command(0, memoryBytes, sections, commandVersion), maxCsn);
    return member;
  }

  private static long countFirstCopies(TestMember member) {
    try (StateView view = member.state.getStore().openView()) {
      return new LaterCopies("a").readFirstCopyHashes(view, 100).size();
    }
  }
}
