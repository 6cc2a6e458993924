package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.log.Command;
import io.oxbow.engine.SessionMarks;
import io.oxbow.replication.state.Effect;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
