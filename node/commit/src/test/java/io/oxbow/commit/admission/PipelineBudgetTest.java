package io.oxbow.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.admission.PipelineBudget.Round;
import io.oxbow.commit.settings.AdmissionSettings;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The budget against a model pipeline: a fixed delay, then one first-in, first-out server. */
final class PipelineBudgetTest {
  private static final int ROUND_MILLIS = 5;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int TARGET_MILLIS = AdmissionSettings.DEFAULTS.targetLatencyMillis();

  private record Proposal(Round round, boolean isLive, long bytes, double endMillis) {}

  private final PipelineBudget budget = new PipelineBudget(AdmissionSettings.DEFAULTS);
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private double capacityBytesPerMilli = 60_000;
  private long liveBytesPerMilli = 6_000;
  private int delayMillis = 3;
  private int starvedMemberMillis;
  private long nowMillis;
  private double busyUntilMillis;
  private long backlogBytes;
  private long maxLiveLatencyMillis;

  @ParameterizedTest
  @ValueSource(ints = {1, 25, 80})
  void backlogUsesTheSpareCapacityAtAnyBaseLatency(int baseMillis) {
    delayMillis = baseMillis;
    measureUtilization(5_000);

    assertThat(measureUtilization(10_000)).isGreaterThan(0.93);
    assertThat(maxLiveLatencyMillis).isLessThan(2L * (baseMillis + TARGET_MILLIS));
  }

  @Test
  void baseLatencyThatRisesDuringADrainIsMeasuredAgain() {
    measureUtilization(5_000);
    delayMillis = 80;
    measureUtilization(12_000);

    assertThat(measureUtilization(10_000)).isGreaterThan(0.93);
  }

  @Test
  void theAllowanceIsLargerOnlyWhileThePacingMembersDelayIsShort() {
    measureUtilization(5_000);
    long budgetBytes = budget.getBudgetBytes();

    budget.setExecutionDelayMicros(5_000);
    measureUtilization(4_000);
    assertThat(budget.getBudgetBytes()).isBetween(budgetBytes * 3 / 2, budgetBytes * 5 / 2);

    budget.setExecutionDelayMicros(1_000 * TARGET_MILLIS);
    measureUtilization(4_000);
    assertThat(budget.getBudgetBytes()).isLessThan(budgetBytes * 5 / 4);
  }

  @Test
  void aStarvedMemberShrinksAStormsBudgetOnlyIfNoOtherHasTimeToSpare() {
    delayMillis = 60;
    starvedMemberMillis = 100;
    budget.setFastMemberDelayMicros(1_000 * TARGET_MILLIS);
    measureUtilization(5_000);
    assertThat(measureUtilization(5_000)).isLessThan(0.3);

    budget.setFastMemberDelayMicros(10_000);
    measureUtilization(5_000);
    assertThat(measureUtilization(5_000)).isGreaterThan(0.9);
  }

  @Test
  void budgetShrinksWithTheCapacity() {
    measureUtilization(5_000);
    capacityBytesPerMilli /= 2;
    measureUtilization(2_000);

    assertThat(measureUtilization(10_000)).isGreaterThan(0.93);
    assertThat(maxLiveLatencyMillis).isLessThan(TARGET_MILLIS + 20);
  }

  @Test
  void aBriefStallThatEmptiesThePipelineLeavesTheBaseUnchanged() {
    measureUtilization(5_000);
    long baseMillis = budget.getBaseLatencyMillis();
    for (int count = 0; count < 20; count++) {
      nowMillis += ROUND_MILLIS;
      Round round =
          new Round(
              (nowMillis - 200) * 1_000_000, /* hasBacklogAhead= */ false, /* isProbe= */ false);
      budget.recordLatency(round, nowMillis * 1_000_000);
    }

    assertThat(budget.getBaseLatencyMillis()).isLessThan(baseMillis + ROUND_MILLIS);
  }

  @Test
  void rareFastRoundsDoNotSetTheBase() {
    for (int count = 1; count <= 2_000; count++) {
      nowMillis += ROUND_MILLIS;
      long latencyMillis = count % 97 == 0 ? 5 : 50;
      Round round =
          new Round(
              (nowMillis - latencyMillis) * 1_000_000,
              /* hasBacklogAhead= */ false,
              /* isProbe= */ false);
      budget.recordLatency(round, nowMillis * 1_000_000);
    }

    assertThat(budget.getBaseLatencyMillis()).isEqualTo(50);
  }

  @Test
  void singlePauseLeavesTheBudgetUnchanged() {
    measureUtilization(5_000);
    long budgetBytes = budget.getBudgetBytes();
    nowMillis += 200;
    measureUtilization(1);

    assertThat(budget.getBudgetBytes()).isGreaterThan(budgetBytes * 95 / 100);
  }

  @Test
  void backlogKeepsAShareWhileLiveLoadExceedsTheCapacity() {
    liveBytesPerMilli = 100_000;
    measureUtilization(5_000);
    measureUtilization(10_000);

    assertThat(backlogBytes / (10_000 * capacityBytesPerMilli)).isGreaterThan(0.15);
  }

  @Test
  void groupThatExecutesOneBlockASecondDelaysLiveWritesByAFewBlocks() {
    capacityBytesPerMilli = BLOCK_BYTES / 1000.0;
    liveBytesPerMilli = 1;

    assertThat(measureUtilization(60_000)).isGreaterThan(0.9);
    assertThat(maxLiveLatencyMillis).isLessThan(3_500);
  }

  /** Runs the model, and returns the backlog's share of the capacity that live load leaves. */
  private double measureUtilization(int durationMillis) {
    backlogBytes = 0;
    maxLiveLatencyMillis = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      while (!proposals.isEmpty() && proposals.peek().endMillis() <= nowMillis) {
        completeProposal(proposals.remove());
      }
      if (nowMillis % ROUND_MILLIS == 0) {
        Round round = budget.startRound(nowMillis * 1_000_000);
        if (budget.hasLiveCapacity()) {
          addProposal(round, true, liveBytesPerMilli * ROUND_MILLIS);
        }
        while (budget.hasBacklogCapacityInRound()) {
          addProposal(round, false, BLOCK_BYTES);
        }
      }
    }
    return backlogBytes / (durationMillis * (capacityBytesPerMilli - liveBytesPerMilli));
  }

  private void addProposal(Round round, boolean isLive, long bytes) {
    budget.recordProposal(isLive, bytes);
    busyUntilMillis =
        Math.max(busyUntilMillis, (double) (nowMillis + delayMillis))
            + bytes / capacityBytesPerMilli;
    proposals.add(new Proposal(round, isLive, bytes, busyUntilMillis));
  }

  private void completeProposal(Proposal proposal) {
    if (proposal.isLive()) {
      int extraMillis = proposal.round().hasBacklogAhead() ? starvedMemberMillis : 0;
      budget.recordLatency(proposal.round(), (nowMillis + extraMillis) * 1_000_000);
      maxLiveLatencyMillis =
          Math.max(maxLiveLatencyMillis, nowMillis - proposal.round().startNanos() / 1_000_000);
    } else {
      backlogBytes += proposal.bytes();
    }
    budget.recordExecution(proposal.isLive(), proposal.bytes());
  }
}
