package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Runs seeds; {@code -Dseeds=N} and {@code -DfirstSeed=N} choose which. */
class RandomFaultTest {
  private static final List<String> RARE_PATH_COUNTERS =
      List.of(
          "consensus_elections_won",
          "consensus_log_truncations",
          "consensus_checkpoints_fetched",
          "consensus_damaged_logs");

  @Test
  void committedEntriesSurviveFaultsAndTheGroupHeals() {
    long firstSeed = Long.getLong("firstSeed", 0);
    Map<String, Long> totals = new TreeMap<>();
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("seeds", 36); seed++) {
      Simulation simulation = new RandomFaultRun(seed).run();
      RARE_PATH_COUNTERS.forEach(
          name -> totals.merge(name, simulation.getCounterTotal(name), Long::sum));
    }
    System.out.println("rare paths taken: " + totals);
    assertThat(totals.values()).allMatch(total -> total > 0);
  }

  @Test
  void historyNeverForksWithManyEmptyDisks() {
    long firstSeed = Long.getLong("firstSeed", 0);
    long seedCount = Long.getLong("seeds", 12);
    long electionCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      Simulation simulation = new RandomFaultRun(seed).runWithManyEmptyDisks();
      electionCount += simulation.getCounterTotal("consensus_elections_won");
    }
    assertThat(electionCount).isGreaterThan(seedCount);
  }

  @Test
  void seedReplaysExactly() {
    assertThat(new RandomFaultRun(3).run().getTraceHash())
        .isEqualTo(new RandomFaultRun(3).run().getTraceHash());
  }
}
