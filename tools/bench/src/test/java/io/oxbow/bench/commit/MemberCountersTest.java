package io.oxbow.bench.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class MemberCountersTest {
  @Test
  void aMemberIsCompactingWhileItExceedsItsStateBeforeTheDrain() {
    Map<String, Double> idle = createGauges(0, 5);
    MemberCounters before =
        new MemberCounters(
            Map.of(
                "files",
                idle,
                "debt",
                idle,
                "silent",
                idle,
                "idle",
                idle,
                "large",
                createGauges(900, 40)),
            0);
    MemberCounters after =
        new MemberCounters(
            Map.of(
                "files",
                createGauges(0, 33),
                "debt",
                createGauges(1, 5),
                "idle",
                createGauges(0, 31),
                "large",
                createGauges(800, 40)),
            1);

    assertThat(after.listCompactingMembers(before))
        .containsExactlyInAnyOrder("files", "debt", "silent");
  }

  private static Map<String, Double> createGauges(double debtBytes, double fileCount) {
    return Map.of("commit_compaction_debt_bytes", debtBytes, "commit_level0_files", fileCount);
  }
}
