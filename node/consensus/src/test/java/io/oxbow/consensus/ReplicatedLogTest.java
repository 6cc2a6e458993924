package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedDisk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
  @Test
  void emptyDisksFormNoGroupUntilOneIsCreated() {
    TestGroup group = new TestGroup(1, 5, SMALL_LIMITS);
    group.founders.forEach(group::startMember);
    group.simulation.runFor(10_000);
    assertThat(group.founders)
        .allMatch(name -> group.getStatus(name).phase() == Phase.AWAITING_GROUP);

    group.getNode("commit-0").kill();
    group.createOnDisk("commit-0");
    group.startMember("commit-0");
    group.commitEverywhere(3);
    assertThat(group.getStatus("commit-4").historyId()).isEqualTo(TestGroup.HISTORY_ID);
  }

  @Test
  void creationRefusesDiskOfAnotherGroup() {
    TestGroup group = new TestGroup(1, 5, SMALL_LIMITS);
    group.createOnDisk("commit-0");
    assertThatThrownBy(() -> group.createOnDisk("commit-0"))
        .isInstanceOf(UnusableDirectoryException.class);
  }

  @Test
  void singleMemberCommitsAndRestarts() {
    TestGroup group = new TestGroup(1, 1, SMALL_LIMITS);
    group.createOnDisk("commit-0");
    group.startMember("commit-0");
    group.commitEverywhere(50);
    group.getNode("commit-0").crash();
    group.startMember("commit-0");
    group.commitEverywhere(50);
    assertThat(group.history.getCommandCount()).isEqualTo(100);
  }

  @Test
  void followerRestartKeepsTheLeader() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    long term = group.awaitLeader().getLeaderTerm();
    group.restartWithEmptyDisk(group.getFollowers().getFirst());
    group.commitEverywhere(5);
    assertThat(group.awaitLeader().getLeaderTerm()).isEqualTo(term);
  }

  /** The delay stands for the syncs of a term and a vote on a busy disk as well. */
  @ParameterizedTest
  @ValueSource(ints = {150, 300})
  void slowVotesElectALeaderWithinFewTerms(int delayMillis) {
    for (long seed = 1; seed <= 5; seed++) {
      TestGroup group = TestGroup.startFive(seed, SMALL_LIMITS);
      TestMember leader = group.awaitLeader();
      long term = leader.getLeaderTerm();
      List<String> followers = group.getFollowers();
      for (String first : followers) {
        for (String second : followers) {
          group.simulation.getNetwork().setDelayMillis(first, second, delayMillis);
        }
      }
      group.getNode(leader.getName()).crash();

      assertThat(group.awaitLeader().getLeaderTerm()).isLessThan(term + 10);
    }
  }

  @Test
  void proposalsBeyondThePendingLimitWaitInOrder() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    TestMember leader = group.awaitLeader();
    for (int i = 0; i < 500; i++) {
      leader.propose(10);
    }
    group.simulation.runUntil(() -> group.history.getCommandCount() == 501, TIMEOUT_MILLIS);
  }

  @Test
  void deliveryPausesWithoutAcknowledgementsAndResumesFromDisk() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    TestMember follower = group.getMember(group.getFollowers().getFirst());
    follower.setAcknowledging(false);
    for (int i = 0; i < 200; i++) {
      group.commitCommands(1);
    }
    group.simulation.runFor(1_000);
    assertThat(follower.log.getStatus().commitIndex()).isEqualTo(group.history.getLastIndex());
    assertThat(follower.getAppliedIndex()).isLessThan(30);
    assertThat(follower.log.getStatus().firstIndex()).isLessThan(30);

    follower.setAcknowledging(true);
    group.commitEverywhere(1);
    assertThat(group.simulation.getCounterTotal("consensus_checkpoints_fetched")).isZero();
  }

  @Test
  void logSizeLevelsOffWhileMemberIsDown() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    String absent = group.getFollowers().getFirst();
    group.getNode(absent).crash();
    // The leader holds entries back for a member until the link to it times out.
    group.simulation.runFor(2_500);
    group.commitEverywhere(1_000);
    group.simulation.runFor(1_000);
    SimulatedDisk disk = group.getNode(group.awaitLeader().getName()).getDisk();
    assertThat(disk.getUsedBytes(DiskLayout.LOG_DIRECTORY)).isLessThan(12_000);
    assertThat(group.simulation.getCounterTotal("consensus_checkpoints_fetched")).isZero();

    group.startMember(absent);
    group.commitEverywhere(1);
    assertThat(group.simulation.getCounterTotal("consensus_checkpoints_fetched")).isPositive();
  }

  @Test
  void oldEntriesAreTruncatedBelowTheSizeLimit() {
    TestGroup group =
        TestGroup.startFive(
            1,
            new ConsensusSettings(
                1_000, 1 << 30, 20_000, 1_024, 0, 1_024, 4_096, 16, 8, 256, 1_000));
    group.commitEverywhere(100);
    group.simulation.runFor(10_000);
    assertThat(group.getStatus("commit-0").firstIndex()).isEqualTo(1);
    group.simulation.runFor(11_000);
    assertThat(group.getStatus("commit-0").firstIndex()).isGreaterThan(70);
  }

  @Test
  void checkpointTransferIsThrottledAndResumesAfterLinkResets() {
    TestGroup group =
        TestGroup.startFive(
            1, new ConsensusSettings(1_000, 0, 0, 1_024, 0, 1_024, 4_096, 16, 8, 100, 200));
    group.commitEverywhere(100);
    group.simulation.runFor(1_000);
    String leader = group.awaitLeader().getName();
    String wiped = group.getFollowers().getFirst();
    group.restartWithEmptyDisk(wiped);

    // At 200 bytes a second, no transfer of 2,000 bytes fits between two resets.
    int resetCount = 0;
    while (!group.getMember(wiped).isCaughtUp() && resetCount < 20) {
      group.commitCommands(20);
      group.simulation.runFor(3_000);
      group.simulation.getNetwork().resetLinks(leader, wiped);
      resetCount++;
    }
    assertThat(resetCount).isBetween(4, 19);
    assertThat(group.getNode(wiped).getMetrics().getCount("consensus_checkpoints_fetched")).isOne();
  }

  @Test
  void powerLossAtAnyStepOfCheckpointInstallationIsRecovered() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(100);
    String name = group.getFollowers().getFirst();
    boolean crashed = true;
    for (int operationCount = 1; crashed; operationCount++) {
      group.restartWithEmptyDisk(name);
      crashed = group.catchUpWithPowerLoss(name, operationCount);
    }
    assertThat(group.simulation.getCounterTotal("consensus_checkpoints_fetched")).isGreaterThan(30);
  }

  @Test
  void isolatedLeaderGetsNoReadIndex() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    TestMember leader = group.awaitLeader();
    CompletableFuture<Long> connected =
        group.getMember(group.getFollowers().getFirst()).requestCheckedReadIndex();
    group.simulation.runUntil(connected::isDone, TIMEOUT_MILLIS);
    assertThat(connected).isCompletedWithValue(group.history.getLastIndex());

    group.simulation.getNetwork().isolate(List.of(leader.getName()));
    CompletableFuture<Long> isolated = leader.log.requestReadIndex();
    group.simulation.runUntil(isolated::isDone, TIMEOUT_MILLIS);
    assertThat(isolated.exceptionNow()).isInstanceOf(ConsensusException.class);
  }

  @Test
  void restoredStateStartsNewHistoryThatIgnoresTheOldOne() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(10);
    group.getMember("commit-0").flushState();
    long backupIndex = group.getMember("commit-0").getAppliedIndex();
    SimulatedDisk backup = group.getNode("commit-0").getDisk().copy();
    backup.delete(DiskLayout.DIRECTORY);
    group.commitEverywhere(10);

    List<String> restored = group.founders.subList(0, 4);
    restored.forEach(name -> group.getNode(name).crash());
    group.getNode("commit-4").pause();
    group.history.rewindTo(backupIndex);
    group.getNode("commit-0").getDisk().restoreFrom(backup);
    List<String> founders = List.of("commit-0", "commit-1", "commit-2", "commit-3", "commit-5");
    RaftGroup.create(group.getNode("commit-0").getDisk(), founders, 77, backupIndex);
    group.simulation.addNode("commit-5", "hq");
    group.startMember("commit-5");
    group.startMember("commit-0");
    restored.subList(1, 4).forEach(group::restartWithEmptyDisk);
    group.simulation.runUntil(
        () -> restored.stream().allMatch(name -> group.getMember(name).isCaughtUp()),
        TIMEOUT_MILLIS);

    long oldLastIndex = group.getStatus("commit-4").lastIndex();
    group.getNode("commit-4").resume();
    group.simulation.runFor(5_000);
    group.commitCommands(30);
    assertThat(group.getStatus("commit-1").historyId()).isEqualTo(77);
    assertThat(group.getStatus("commit-4").lastIndex()).isEqualTo(oldLastIndex);
  }

  @ParameterizedTest
  @ValueSource(strings = {DiskLayout.METADATA_FILE, DiskLayout.DIRECTORY})
  void stateWithoutMetadataIsDamageThatSettingItAsideRepairs(String lostPath) {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(50);
    group.getNode("commit-0").kill();
    group.getNode("commit-0").getDisk().delete(lostPath);
    assertThatThrownBy(() -> group.startMember("commit-0"))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("raft/metadata is missing");

    group.discardState("commit-0");
    group.startMember("commit-0");
    group.commitEverywhere(1);
  }

  @Test
  void damagedLogIsSetAsideAndFetchedAgain() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    group.commitEverywhere(20);
    SimulatedDisk disk = group.getNode("commit-0").getDisk();
    group.getNode("commit-0").kill();
    disk.flipBit(disk.getFileSizes(DiskLayout.LOG_DIRECTORY).firstKey(), 500 * 8);
    group.startMember("commit-0");
    group.commitEverywhere(1);
    assertThat(disk.listFiles(DiskLayout.DAMAGED_LOG_DIRECTORY)).isNotEmpty();
  }

  @Test
  void failureThatTheLibraryCatchesStopsTheMember() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    String name = group.getFollowers().getFirst();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    group.getNode(name).setFailureHandler(failure::complete);
    RuntimeException injected = new IllegalStateException("injected into a timer");

    group.getMember(name).environment.libraryFailure = injected;
    group.simulation.runUntil(failure::isDone, TIMEOUT_MILLIS);

    assertThat(failure.join()).hasCause(injected);
    group.startMember(name);
    group.commitEverywhere(1);
  }

  @Test
  void failedSyncStopsTheMember() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    String name = group.getFollowers().getFirst();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    group.getNode(name).setFailureHandler(failure::complete);
    group.getNode(name).getDisk().failNextSync();
    group.commitCommands(1);
    group.simulation.runUntil(failure::isDone, TIMEOUT_MILLIS);
    assertThat(failure.join()).isInstanceOf(UncheckedIOException.class);

    group.startMember(name);
    group.commitEverywhere(1);
  }

  @Test
  void closedLogRefusesRequests() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    TestMember leader = group.awaitLeader();
    leader.propose(10);
    CompletableFuture<Void> closed = leader.log.close();
    CompletableFuture<Long> readIndex = leader.log.requestReadIndex();
    group.simulation.runFor(3_000);
    assertThat(closed).isCompleted();
    assertThat(readIndex.exceptionNow()).hasMessageContaining("is closed");
    assertThat(group.awaitLeader()).isNotSameAs(leader);
  }
}
