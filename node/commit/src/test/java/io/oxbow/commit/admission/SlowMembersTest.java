package io.oxbow.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Metrics;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SlowMembersTest {
  private static final int FAR_BEHIND_MILLIS = 500;

  private final SlowMembers slowMembers = new SlowMembers(Metrics.DISCARDING);
  private final List<String> moves = new ArrayList<>();

  /** Whether the members' delays only stand for lagging flushes, and so are never severe. */
  private boolean isFlushLagging;

  @Test
  void twoMembersAreDemotedUntilTheyKeepUp() {
    runTicks(100, 10, 12, 14, 40, 90);
    runTicks(100, 10, 12, 14, 20, 90);
    assertThat(moves).containsExactly("3 to [0, 1, 2]", "4 to [0, 1, 2]");
    assertThat(slowMembers.getNames()).containsExactlyInAnyOrder("3", "4");

    runTicks(100, 10, 12, 90, 11, 90);
    assertThat(moves).hasSize(3).endsWith("2 to [0, 1, 3]");
    assertThat(slowMembers.getNames()).containsExactlyInAnyOrder("2", "4");

    IntStream.range(0, SlowMembers.MIN_SLOW_TICK_COUNT)
        .forEach(
            _ ->
                slowMembers.handleTick(createMembers(10, 12, 90, 11, 90), /* hasBacklog= */ false));
    assertThat(slowMembers.getNames()).isEmpty();
  }

  @Test
  void aDemotedMemberThatStillCannotKeepUpIsReleasedUntilItDoes() {
    isFlushLagging = true;
    runTicks(
        SlowMembers.MIN_SLOW_TICK_COUNT + SlowMembers.MIN_LIMITING_TICK_COUNT - 2,
        10,
        10,
        10,
        90,
        200);
    assertThat(slowMembers.getReleasedNames()).isEmpty();
    runTicks(1, 10, 10, 10, 90, 200);
    assertThat(slowMembers.getReleasedNames()).containsExactly("4");

    runTicks(SlowMembers.MIN_SLOW_TICK_COUNT, 10, 10, 10, 90, 10);
    assertThat(slowMembers.getReleasedNames()).isEmpty();
  }

  @Test
  void aStormSoonStopsWaitingForOneFollowerButNotForASecond() {
    slowMembers.setBusyLeader("0");
    runTicks(10, 10, 10, 10, 10, 200);
    assertThat(slowMembers.getReleasedNames()).containsExactly("4");

    runTicks(SlowMembers.MIN_LIMITING_TICK_COUNT, 10, 10, 10, 200, 200);
    assertThat(slowMembers.getNames()).containsExactlyInAnyOrder("3", "4");
    assertThat(slowMembers.getReleasedNames()).containsExactly("4");
  }

  @ParameterizedTest
  @CsvSource({"true, 200", "false, 89"})
  void briefSmallAndCommonDelaysDemoteNobody(boolean lagsInFlush, int briefDelayMillis) {
    isFlushLagging = lagsInFlush;
    runTicks(SlowMembers.MIN_SLOW_TICK_COUNT - 1, 10, 10, 10, 10, briefDelayMillis);
    runTicks(100, 1, 1, 2, 8, 9);
    runTicks(100, 10, 10, 200, 200, 200);
    runTicks(SlowMembers.MIN_SLOW_TICK_COUNT - 1, 10, 10, 10, 10, briefDelayMillis);
    runTicks(100, 10, 10, 200);

    assertThat(moves).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSevereDelayDemotesWithinHalfASecond(boolean hasBacklog) {
    int tickCount = SlowMembers.MIN_SLOW_TICK_COUNT / SlowMembers.TICKS_PER_SEVERE_TICK;
    IntStream.range(1, tickCount)
        .forEach(_ -> slowMembers.handleTick(createMembers(10, 10, 10, 80, 100), hasBacklog));
    assertThat(moves).isEmpty();

    slowMembers.handleTick(createMembers(10, 10, 10, 80, 100), hasBacklog);
    assertThat(moves).containsExactly(hasBacklog ? "4 to [0, 1, 2]" : "4 to [0, 1, 2, 3]");
  }

  @Test
  void aBusyLeaderLosesItsSitesOnlyIfThreeFastFollowersRemain() {
    slowMembers.setBusyLeader("0");
    runTicks(SlowMembers.MIN_SLOW_TICK_COUNT, 10, 10, 10, 10, 40);
    assertThat(moves).containsExactly("0 to [1, 2, 3]", "4 to [1, 2, 3]");

    runTicks(2 * SlowMembers.MOVE_INTERVAL_TICK_COUNT, 10, 10, 10, 40, 40);
    assertThat(moves).hasSize(3).endsWith("3 to [0, 1, 2]");
  }

  @Test
  void aBusyLeaderIsReplacedOnlyIfItStaysFarSlowerThanThreeFollowers() {
    runTicks(100, 60, 8, 8, 8, 8);
    assertThat(slowMembers.shouldReplaceLeader("0")).as("without a storm").isFalse();

    slowMembers.setBusyLeader("0");
    runTicks(100, 30, 8, 8, 8, 8);
    runTicks(100, 60, 8, 8, 60, 60);
    runTicks(SlowMembers.MIN_SLOW_TICK_COUNT, 8, 8, 8, 8, 8);
    runTicks(SlowMembers.MIN_SLOW_LEADER_TICK_COUNT - 1, 60, 8, 8, 8, 8);
    assertThat(slowMembers.shouldReplaceLeader("0")).isFalse();

    runTicks(1, 60, 8, 8, 8, 8);
    assertThat(slowMembers.shouldReplaceLeader("0")).isTrue();
  }

  @Test
  void theThirdOfThreeMembersLosesItsSitesWheneverItIsFarBehind() {
    runTicks(SlowMembers.MOVE_INTERVAL_TICK_COUNT, 10, 10, FAR_BEHIND_MILLIS);

    assertThat(moves).containsExactly("2 to [0, 1]", "2 to [0, 1]");
  }

  @Test
  void theBacklogLeavesAMemberBehindOnlyIfThreeOthersRemain() {
    Simulation simulation = new Simulation(1);
    FollowerProgress followers =
        new FollowerProgress(simulation.addNode("hq-1", "hq").start().getClock());
    followers.recordOwnCsn(100);
    simulation.runFor(600);
    followers.recordReport("hq-1", 100, false);
    followers.recordReport("hq-2", 100, false);
    followers.recordReport("hq-3", 5, false);
    assertThat(followers.findProgress(Set.of("hq-3"), Set.of()).slowestCsn()).isEqualTo(5);

    followers.recordReport("hq-4", 100, false);
    assertThat(followers.findProgress(Set.of("hq-3"), Set.of()).slowestCsn()).isEqualTo(100);
  }

  @Test
  void theBacklogIsPacedByAllButTheSlowMembers() {
    FollowerProgress followers =
        new FollowerProgress(new Simulation(1).addNode("hq-1", "hq").start().getClock());
    IntStream.range(0, 5).forEach(index -> followers.recordReport("hq-" + index, index, false));

    assertThat(followers.findProgress(Set.of(), Set.of()))
        .isEqualTo(new FollowerProgress.Progress(0, 1, false));
    assertThat(followers.findProgress(Set.of("hq-0", "hq-1"), Set.of()))
        .isEqualTo(new FollowerProgress.Progress(0, 2, true));
    assertThat(followers.findProgress(Set.of("hq-0", "hq-1"), Set.of("hq-0", "hq-1")))
        .isEqualTo(new FollowerProgress.Progress(2, 2, true));
    assertThat(followers.findProgress(Set.of("hq-0", "hq-4"), Set.of()).pacingCsn())
        .as("a demoted member that is ahead")
        .isEqualTo(1);
    assertThat(followers.findProgress(Set.of("hq-0"), Set.of("hq-0")))
        .as("one of the other four may lag")
        .isEqualTo(new FollowerProgress.Progress(1, 2, false));
    followers.removeMember("hq-4");
    assertThat(followers.findProgress(Set.of("hq-0", "hq-1"), Set.of("hq-0", "hq-1")))
        .isEqualTo(new FollowerProgress.Progress(1, 1, true));
  }

  @Test
  void theBacklogWaitsForALaggingFlushUntilATimeout() {
    Simulation simulation = new Simulation(1);
    FollowerProgress followers =
        new FollowerProgress(simulation.addNode("hq-1", "hq").start().getClock());
    List<Boolean> waits = new ArrayList<>();
    for (boolean isLagging : List.of(true, true, true, false, true)) {
      followers.recordReport("hq-2", 1, isLagging);
      waits.add(followers.isAnyFlushLagging(Set.of()));
      simulation.runFor(3_000);
    }

    assertThat(waits).containsExactly(true, true, false, false, true);
    assertThat(followers.isAnyFlushLagging(Set.of())).as("a silent member").isFalse();
  }

  private void runTicks(int tickCount, int... delaysMillis) {
    for (int count = 0; count < tickCount; count++) {
      slowMembers.handleTick(createMembers(delaysMillis), /* hasBacklog= */ true);
    }
  }

  private List<SlowMembers.Member> createMembers(int... delaysMillis) {
    return IntStream.range(0, delaysMillis.length)
        .mapToObj(index -> createMember(String.valueOf(index), 1_000 * delaysMillis[index]))
        .toList();
  }

  private SlowMembers.Member createMember(String name, int delayMicros) {
    return new SlowMembers.Member() {
      @Override
      public String getMemberName() {
        return name;
      }

      @Override
      public int getExecutionDelayMicros() {
        return delayMicros;
      }

      @Override
      public boolean isFarBehind() {
        return delayMicros >= 1_000 * FAR_BEHIND_MILLIS;
      }

      @Override
      public boolean isFlushLagging() {
        return isFlushLagging;
      }

      @Override
      public void moveSites(List<String> memberNames) {
        moves.add(name + " to " + memberNames);
      }
    };
  }
}
