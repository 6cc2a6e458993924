package io.oxbow.site.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.site.pacing.PacingPolicy.ReplayCost;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacingPolicyTest {
  private final PacingPolicy policy = new PacingPolicy(3, 1000);

  @Test
  void blockedOrUnreadyNodeDelaysNothing() {
    for (Demand demand : List.of(Demand.BLOCKED, Demand.NOT_READY)) {
      assertThat(policy.computeFrameIntervalMillis(demand, 50, 400_000)).isZero();
      assertThat(policy.computeApplyIntervalMillis(demand, false, 400_000)).isZero();
      assertThat(
              policy.computeRebaseIntervalMillis(
                  demand, new ReplayCost(400_000, 4_000), 0, 400_000))
          .isZero();
      assertThat(policy.isViewDue(demand, false, 0)).isTrue();
    }
  }

  @Test
  void verdictAtConnectedSiteWithIdleDiskIsNotDelayed() {
    for (Demand demand : List.of(Demand.VERDICTS, Demand.RECORDS)) {
      assertThat(policy.computeFrameIntervalMillis(demand, 0.3, 0)).isZero();
      assertThat(policy.computeApplyIntervalMillis(demand, false, 100)).isZero();
      assertThat(policy.computeRebaseIntervalMillis(demand, new ReplayCost(19, 0), 0, 100))
          .isZero();
    }
  }

  @Test
  void frameIntervalGrowsWithSyncLatencyAndBacklogUpToLimits() {
    assertThat(policy.computeFrameIntervalMillis(Demand.RECORDS, 3, 0)).isEqualTo(10);
    assertThat(policy.computeFrameIntervalMillis(Demand.RECORDS, 900, 0)).isEqualTo(25);
    assertThat(policy.computeFrameIntervalMillis(Demand.RECORDS, 0, 10_000)).isEqualTo(50);
    assertThat(policy.computeFrameIntervalMillis(Demand.RECORDS, 0, 12_000_000)).isEqualTo(200);
  }

  @Test
  void nodeWithoutClientsWaitsForTickOrLag() {
    assertThat(policy.computeApplyIntervalMillis(Demand.NONE, false, 0))
        .isEqualTo(PacingPolicy.NEVER);
    assertThat(policy.computeApplyIntervalMillis(Demand.NONE, true, 0)).isZero();
    assertThat(policy.isViewDue(Demand.NONE, false, 511)).isFalse();
    assertThat(policy.isViewDue(Demand.NONE, false, 512)).isTrue();
    assertThat(policy.isViewDue(Demand.NONE, true, 0)).isTrue();
  }

  @Test
  void drainDelaysAreBoundedBySettingAndVanishAtItsEnd() {
    long count = 12_000_000;
    ReplayCost replays = new ReplayCost(count, 60_000);
    assertThat(policy.computeApplyIntervalMillis(Demand.RECORDS, false, count)).isEqualTo(500);
    assertThat(policy.computeRebaseIntervalMillis(Demand.RECORDS, replays, 0, count))
        .isEqualTo(1000);
    assertThat(policy.computeRebaseIntervalMillis(Demand.NONE, replays, 4 * count, count))
        .isEqualTo(4000);
    assertThat(policy.computeRebaseIntervalMillis(Demand.NONE, replays, count, 0)).isZero();
  }

  @Test
  void nodeWithoutClientsWaitsLongestWhileReplaysWouldOutweighRemovals() {
    ReplayCost replays = new ReplayCost(10_000, 200);
    assertThat(policy.computeRebaseIntervalMillis(Demand.NONE, replays, 39_999, 400_000))
        .isEqualTo(16_000);
    assertThat(policy.computeRebaseIntervalMillis(Demand.NONE, replays, 40_000, 400_000))
        .isEqualTo(4000);
    assertThat(policy.computeRebaseIntervalMillis(Demand.VERDICTS, replays, 0, 400_000))
        .isEqualTo(4000);
  }

  @Test
  void rebaseStartsEarlyIfItRemovesHalfOfTheTailAndReplaysLittle() {
    assertThat(PacingPolicy.isEarlyRebaseDue(10_000, 200_000, 200_000)).isTrue();
    assertThat(PacingPolicy.isEarlyRebaseDue(10_000, 199_999, 200_001)).isFalse();
    assertThat(PacingPolicy.isEarlyRebaseDue(200_000, 200_000, 200_000)).isFalse();
  }

  @Test
  void slowReplaysLengthenRebaseIntervalOnlyWithLongTail() {
    ReplayCost fast = new ReplayCost(4_000, 20);
    ReplayCost slow = new ReplayCost(4_000, 60);
    assertThat(policy.computeRebaseIntervalMillis(Demand.RECORDS, fast, 0, 400_000)).isEqualTo(200);
    assertThat(policy.computeRebaseIntervalMillis(Demand.RECORDS, slow, 0, 400_000)).isEqualTo(540);
    assertThat(policy.computeRebaseIntervalMillis(Demand.RECORDS, slow, 0, 19)).isZero();
  }

  @Test
  void frequentLateRepliesEndBatchingOnlyWhileReplyWaits() {
    assertThat(policy.computePeerIntervalMillis(true, 0.05)).isEqualTo(100);
    assertThat(policy.computePeerIntervalMillis(true, 0.2)).isZero();
    assertThat(policy.computePeerIntervalMillis(false, 0.2)).isEqualTo(100);
  }

  @Test
  void hedgeTimeoutFollowsOwnSyncLatency() {
    assertThat(policy.computeHedgeTimeoutMillis(0.2)).isEqualTo(3);
    assertThat(policy.computeHedgeTimeoutMillis(10)).isEqualTo(23);
  }

  @Test
  void zeroHedgeDelaySendsToAllPeersWithoutTimer() {
    PacingPolicy unbatched = new PacingPolicy(0, 1000);
    assertThat(unbatched.computePeerIntervalMillis(false, 0)).isZero();
    assertThat(unbatched.computeHedgeTimeoutMillis(1)).isEqualTo(PacingPolicy.NEVER);
  }

  @Test
  void onlyReadyNodePausesAfterLongReplayOrCostlySlice() {
    assertThat(policy.computeSlicePauseMillis(Demand.RECORDS, 500, 1000)).isZero();
    assertThat(policy.computeSlicePauseMillis(Demand.BLOCKED, 501, 1_000_000)).isEqualTo(3);
    assertThat(policy.computeSlicePauseMillis(Demand.NOT_READY, 501, 1_000_000)).isZero();
  }

  @Test
  void pauseThatEndsLateEarnsABoundedCredit() {
    assertThat(PacingPolicy.computePauseCreditNanos(900_000)).isZero();
    assertThat(PacingPolicy.computePauseCreditNanos(5_000_000)).isEqualTo(4_000_000);
    assertThat(PacingPolicy.computePauseCreditNanos(5_000_000_000L)).isEqualTo(20_000_000);
  }

  @Test
  void loopPausesAfterABurstOfBackgroundWork() {
    assertThat(PacingPolicy.computeBusyPauseMillis(200_000)).isZero();
    assertThat(PacingPolicy.computeBusyPauseMillis(1_000_000)).isOne();
  }
}
