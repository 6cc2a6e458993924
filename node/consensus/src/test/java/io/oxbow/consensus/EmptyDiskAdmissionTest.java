package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three members hold committed entries that the other two lack, and two of the three lose them. The
 * comments name the failing variants of model/empty_disk that each schedule refutes.
 */
class EmptyDiskAdmissionTest {
  private final TestGroup group = TestGroup.startFive(1, ConsensusSettings.DEFAULTS);
  private final List<String> followers = group.getFollowers();
  private final List<String> victims = List.of(group.awaitLeader().getName(), followers.get(0));
  private final String holder = followers.get(1);
  private final List<String> laggards = followers.subList(2, 4);
  private final SimulatedDisk oldDisk = group.getNode(victims.getFirst()).getDisk().copy();

  @BeforeEach
  void commitOnThreeMembers() {
    group.simulation.getNetwork().isolate(laggards);
    group.commitCommands(100);
    victims.forEach(name -> group.getNode(name).crash());
    group.simulation.runFor(3_000);
    group.simulation.getNetwork().healAll();
    laggards.forEach(name -> group.simulation.getNetwork().cut(holder, name));
  }

  /** NO_FLAG. */
  @Test
  void twoEmptyMembersWaitForThePausedCopy() {
    group.getNode(holder).pause();
    victims.forEach(name -> group.getNode(name).getDisk().wipe());

    assertGroupWaitsForHolder();
  }

  /** FLAG_NOT_DURABLE. */
  @Test
  void emptyMembersAdmitNobodyAfterARestart() {
    victims.forEach(name -> runWithEmptyDiskUntil(name, EmptyDiskAdmissionTest::hasJoined));

    assertGroupWaitsForHolder();
  }

  /** FLAG_CLEARED_AT_ADMISSION. */
  @Test
  void admittedEmptyMembersBelowTheirFloorAdmitNobodyAfterARestart() {
    victims.forEach(
        name -> runWithEmptyDiskUntil(name, status -> status.phase() == Phase.CATCHING_UP));

    assertGroupWaitsForHolder();
  }

  /** FLAG_IGNORED_BY_UNFLAGGED admits the old disk, and ANY_UNFLAGGED_REPORTER the empty one. */
  @Test
  void oldDiskAndEmptyDiskDoNotAdmitEachOther() {
    group.getNode(victims.getFirst()).getDisk().restoreFrom(oldDisk);
    runWithEmptyDiskUntil(victims.getLast(), EmptyDiskAdmissionTest::hasJoined);

    assertGroupWaitsForHolder();
  }

  /** OVERRIDE_ANY. */
  @Test
  void overrideIsRefusedOnAnEmptyDisk() {
    String name = victims.getFirst();
    runWithEmptyDiskUntil(name, EmptyDiskAdmissionTest::hasJoined);
    group.getNode(holder).pause();
    group.startMember(name);

    CompletableFuture<Void> result = group.getMember(name).log.overrideRestartRule();
    group.simulation.runFor(20_000);

    assertThat(result.exceptionNow()).hasMessageContaining("empty or damaged log");
    assertThat(group.findLeader()).isEmpty();
  }

  @Test
  void overrideIsRefusedOnAnAdmittedMember() {
    CompletableFuture<Void> result = group.getMember(holder).log.overrideRestartRule();
    group.simulation.runUntil(result::isDone, TIMEOUT_MILLIS);

    assertThat(result.exceptionNow()).hasMessageContaining("already admitted");
  }

  private static boolean hasJoined(LogStatus status) {
    return status.historyId() != 0;
  }

  private void runWithEmptyDiskUntil(String name, Predicate<LogStatus> condition) {
    group.restartWithEmptyDisk(name);
    group.simulation.runUntil(() -> condition.test(group.getStatus(name)), TIMEOUT_MILLIS);
    assertThat(group.getStatus(name).lastIndex()).isZero();
    group.getNode(name).crash();
  }

  private void assertGroupWaitsForHolder() {
    group.getNode(holder).pause();
    victims.forEach(group::startMember);
    group.simulation.getNetwork().healAll();
    group.simulation.runFor(20_000);
    assertThat(group.findLeader()).isEmpty();
    assertThat(victims).allMatch(name -> group.getStatus(name).phase() == Phase.AWAITING_REPORTS);

    group.getNode(holder).resume();
    group.commitEverywhere(1);
  }
}
