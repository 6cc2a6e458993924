package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PartitionListsTest {
  @Test
  void runKeepsEachVerdictsPartitionsBeyondTheNumberOfTags() {
    Random random = new Random(1);
    List<Verdict> verdicts = new ArrayList<>();
    VerdictRun.Builder builder = new VerdictRun.Builder(1, 0);
    for (long sequence = 1; sequence <= 1000; sequence++) {
      int count = random.nextInt(-1, 3);
      List<String> partitions =
          count < 0
              ? null
              : random.ints(count, 0, 20).mapToObj(number -> "site-" + number).toList();
      verdicts.add(
          new Verdict(
              sequence, sequence, Outcome.fromCode(random.nextInt(3)), null, sequence, partitions));
      builder.addVerdict(verdicts.getLast());
    }

    assertThat(VerdictRun.decode(1000, builder.build()).verdicts()).isEqualTo(verdicts);
  }
}
