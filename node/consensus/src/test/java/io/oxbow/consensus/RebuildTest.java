package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.SMALL_LIMITS;
import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoint transfer, and members that have lost their state, log or metadata. */
class RebuildTest {
  private static final String FETCHED = "consensus_checkpoints_fetched";
  private static final String REJECTED = "consensus_damaged_checkpoints";
  private static final String SENT_BYTES = "consensus_checkpoint_sent_bytes";

  /** A checkpoint is about 1,050 chunks, and takes 42 s. */
  private static final ConsensusSettings VERY_SLOW_TRANSFER =
      new ConsensusSettings(1_000, 0, 0, 1_024, 0, 1_024, 4_096, 16, 8, 2, 50);

  /** A checkpoint is about 21 chunks, and takes 10 s. */
  private static final ConsensusSettings SLOW_TRANSFER =
      new ConsensusSettings(1_000, 0, 0, 1_024, 0, 1_024, 4_096, 16, 8, 100, 200);

  /** Nothing is truncated, and a member is far behind at 5 entries. */
  private static final ConsensusSettings FULL_LOG =
      new ConsensusSettings(1_000, 1 << 30, 3_600_000, 1_024, 0, 1_024, 4_096, 16, 8, 256, 1 << 20);

  @Test
  void emptyMemberFetchesACheckpointInPlaceOfALongLog() {
    TestGroup group = TestGroup.startFive(1, FULL_LOG);
    group.commitEverywhere(300);
    String emptied = group.getFollowers().getFirst();
    String stateless = group.getFollowers().getLast();
    group.restartWithEmptyDisk(emptied);
    group.discardState(stateless);
    group.startMember(stateless);
    group.commitEverywhere(1);

    for (String name : List.of(emptied, stateless)) {
      assertThat(group.getCount(name, FETCHED)).isOne();
      assertThat(group.getMember(name).getExecutedCount()).isLessThan(10);
    }
  }

  @Test
  void memberWithALargeStateExecutesALongLog() {
    TestGroup group = TestGroup.startFive(1, FULL_LOG);
    String name = group.getFollowers().getFirst();
    group.getNode(name).crash();
    group.commitCommands(300);
    group.startMember(name);
    group.getMember(name).setStateBytes(1L << 30);
    group.commitEverywhere(1);

    assertThat(group.getCount(name, FETCHED)).isZero();
  }

  @Test
  void memberExecutesALongLogIfNoCheckpointArrives() {
    TestGroup group = TestGroup.startFive(1, FULL_LOG);
    group.commitEverywhere(300);
    group.getRunningMembers().forEach(TestMember::stallCheckpoints);
    String name = group.getFollowers().getFirst();
    group.restartWithEmptyDisk(name);
    group.commitEverywhere(1);

    assertThat(group.getCount(name, FETCHED)).isZero();
  }

  @Test
  void damagedCheckpointStopsItsSenderAndNotItsReceiver() {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    String sender = group.awaitLeader().getName();
    List<Throwable> failures = new ArrayList<>();
    group.getNode(sender).setFailureHandler(failures::add);
    String receiver = startTransfer(group);
    String directory = DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY;
    String checkpointName = group.getNode(sender).getDisk().listFiles(directory).getFirst();
    flipBit(group, sender, directory + "/" + checkpointName + "/", 1_500);

    group.simulation.runUntil(() -> group.getMember(receiver).isCaughtUp(), TIMEOUT_MILLIS);

    assertThat(failures).singleElement().isInstanceOf(DamagedDataException.class);
    assertThat(group.getCount(receiver, REJECTED)).isOne();
    assertThat(group.getCount(receiver, FETCHED)).isOne();
  }

  @Test
  void receiverThatDamagesItsCopiesStopsNoSenderAndTriesAnother() {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    String receiver = startTransfer(group);
    SimulatedDisk disk = group.getNode(receiver).getDisk();
    for (int attempt = 1; attempt <= 2; attempt++) {
      group.simulation.runUntil(
          () -> disk.getUsedBytes(DiskLayout.INCOMING_CHECKPOINT_DIRECTORY) == 1_000,
          TIMEOUT_MILLIS);
      flipBit(group, receiver, DiskLayout.INCOMING_CHECKPOINT_DIRECTORY, 500);
      long expectedCount = attempt;
      group.simulation.runUntil(
          () -> group.getCount(receiver, REJECTED) == expectedCount, TIMEOUT_MILLIS);
    }

    group.commitEverywhere(1);

    assertThat(group.getRunningMembers()).hasSize(5);
    assertThat(group.getFollowers())
        .anyMatch(
            name -> group.getNode(name).getDisk().exists(DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY));
  }

  @Test
  void transferThatIsInterruptedFourWaysSendsLittleMoreThanTheCheckpoint() {
    TestGroup group = startTruncatedGroup(VERY_SLOW_TRANSFER);
    String sender = group.awaitLeader().getName();
    String receiver = startTransfer(group);
    long checkpointBytes =
        group.getNode(sender).getDisk().getUsedBytes(DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY);

    for (String isolated : List.of(receiver, sender)) {
      group.simulation.runFor(6_000);
      group.simulation.getNetwork().isolate(List.of(isolated));
      group.simulation.runFor(isolated.equals(receiver) ? 50_000 : 18_000);
      group.simulation.getNetwork().healAll();
    }
    for (String crashed : List.of(receiver, sender)) {
      group.simulation.runFor(6_000);
      group.getNode(crashed).crash();
      group.simulation.runFor(5_000);
      group.startMember(crashed);
    }
    assertThat(group.getCount(receiver, FETCHED)).isZero();
    group.simulation.runUntil(() -> group.getCount(receiver, FETCHED) == 1, TIMEOUT_MILLIS);

    assertThat(group.simulation.getCounterTotal(FETCHED)).isOne();
    long sentBytes = group.simulation.getCounterTotal(SENT_BYTES);
    assertThat(group.getCount(receiver, "consensus_checkpoints_resumed")).isOne();
    assertThat(sentBytes).isBetween(2_000L, checkpointBytes * 12 / 10);
    group.simulation.runUntil(() -> group.getMember(receiver).isCaughtUp(), 2 * TIMEOUT_MILLIS);
    group.simulation.runFor(4_000);
    assertThat(group.getNode(sender).getDisk().listFiles(DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY))
        .isEmpty();
  }

  @Test
  void memberWaitsForSlowIncrementalCheckpointsBeforeItAsksForAFullCopy() {
    TestGroup group = startTruncatedGroup(SMALL_LIMITS);
    String name = group.getFollowers().getFirst();
    group.getNode(name).crash();
    group.commitCommands(300);
    group.getRunningMembers().forEach(TestMember::stallCheckpoints);
    group.startMember(name);

    group.simulation.runFor(TIMEOUT_MILLIS);

    assertThat(group.getRunningMembers().stream().filter(TestMember::hasIncrementalRequest))
        .hasSizeBetween(1, 2);
  }

  @Test
  void transferMovesOnFromASenderThatStaysDown() {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    String sender = group.awaitLeader().getName();
    String receiver = startTransfer(group);
    group.simulation.runFor(2_000);
    group.getNode(sender).crash();

    group.simulation.runUntil(() -> group.getMember(receiver).isCaughtUp(), TIMEOUT_MILLIS);
  }

  @Test
  void memberThatTheQuorumNeedsLeavesAnIsolatedSenderEarly() {
    assertCommitsResumeDuringTransfer(
        (group, names) -> group.simulation.getNetwork().isolate(names));
  }

  @Test
  void memberThatTheQuorumNeedsLeavesASenderThatReceivesNothingEarly() {
    assertCommitsResumeDuringTransfer(
        (group, names) -> {
          for (String target : names) {
            group.founders.stream()
                .filter(source -> !source.equals(target))
                .forEach(source -> group.simulation.getNetwork().cutOneWay(source, target));
          }
        });
  }

  @Test
  void transferTakesFewerRoundTripsThanChunks() {
    TestGroup group =
        startTruncatedGroup(
            new ConsensusSettings(1_000, 0, 0, 1_024, 0, 1_024, 4_096, 16, 8, 20, 1 << 20));
    String receiver = startTransfer(group);
    group.simulation.getNetwork().setDelayMillis(group.awaitLeader().getName(), receiver, 100);

    // One at a time, 100 chunks would take 20 s of simulated time.
    group.simulation.runUntil(() -> group.getMember(receiver).isCaughtUp(), 3_000);
  }

  @Test
  void newLeaderRetainsTheEntriesThatFollowATransfer() {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    String sender = group.awaitLeader().getName();
    String receiver = startTransfer(group);
    group.simulation.runFor(500);
    while (group.awaitLeader().getName().equals(sender)) {
      group.getNode(sender).pause();
      group.simulation.runFor(3_000);
      group.getNode(sender).resume();
    }
    for (int round = 0; round < 20; round++) {
      group.commitCommands(20);
      group.simulation.runFor(300);
    }

    group.commitEverywhere(1);
    group.simulation.runFor(1_000);

    assertThat(group.getCount(receiver, FETCHED)).isOne();
    TestMember leader = group.awaitLeader();
    assertThat(leader.log.getStatus().firstIndex()).isGreaterThan(leader.getAppliedIndex() - 50);
  }

  @Test
  void transferYieldsToTheFreeSpaceOfOtherMembers() {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    String receiver = startTransfer(group);
    String other = group.getFollowers().getLast();
    SimulatedDisk disk = group.getNode(other).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes("") + 400_000);
    for (int round = 0; round < 60; round++) {
      group.awaitLeader().propose(8_000);
      group.simulation.runFor(120);
    }

    assertThat(group.getStatus(receiver).phase()).isEqualTo(Phase.FETCHING_CHECKPOINT);
    assertThat(group.getNode(other).isRunning()).isTrue();
    group.commitEverywhere(1);
  }

  @Test
  void fourMembersWithoutStateKeepEveryEntryAndRebuildFromTheFifth() {
    TestGroup group = startTruncatedGroup(SMALL_LIMITS);
    String leader = group.awaitLeader().getName();
    List<String> damaged = new ArrayList<>(group.getFollowers());
    String intact = damaged.removeLast();
    damaged.add(leader);
    group.simulation.getNetwork().isolate(List.of(intact));
    group.commitCommands(3);
    damaged.forEach(group::discardState);
    damaged.forEach(group::startMember);
    group.simulation.runFor(10_000);
    assertThat(group.findLeader()).isEmpty();

    group.simulation.getNetwork().healAll();
    group.commitEverywhere(1);
  }

  @Test
  void memberWithoutStateCountsTowardsAMajority() {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    List<String> followers = group.getFollowers();
    group.discardState(followers.get(0));
    group.startMember(followers.get(0));
    group.simulation.runFor(1_000);
    followers.subList(1, 3).forEach(name -> group.getNode(name).crash());

    group.commitCommands(5);

    assertThat(group.getStatus(followers.get(0)).phase()).isEqualTo(Phase.FETCHING_CHECKPOINT);
    group.commitEverywhere(1);
  }

  @Test
  void powerLossAtAnyStepOfRebuildingTheStateIsRecovered() {
    TestGroup group = startTruncatedGroup(SMALL_LIMITS);
    String name = group.getFollowers().getFirst();
    int operationCount = 0;
    for (boolean crashed = true; crashed; ) {
      group.discardState(name);
      group.startMember(name);
      crashed = group.catchUpWithPowerLoss(name, ++operationCount);
    }
    assertThat(operationCount).isGreaterThan(20);
  }

  @Test
  void twoMembersWithDamagedLogsWaitForTheOnlyIntactCopy() {
    TestGroup group = TestGroup.startFive(1, SMALL_LIMITS);
    String leader = group.awaitLeader().getName();
    List<String> followers = group.getFollowers();
    List<String> damaged = followers.subList(0, 2);
    group.simulation.getNetwork().isolate(followers.subList(2, 4));
    group.commitCommands(10);
    group.getNode(leader).crash();
    for (String name : damaged) {
      group.getNode(name).kill();
      flipBit(group, name, DiskLayout.LOG_DIRECTORY, 3);
      group.startMember(name);
    }
    group.simulation.getNetwork().healAll();
    group.simulation.runFor(10_000);
    assertThat(damaged).allMatch(name -> group.getStatus(name).phase() == Phase.AWAITING_REPORTS);

    // The restarted copy could be an old one, and only the operator can know that it is not.
    group.startMember(leader);
    group.simulation.runFor(10_000);
    assertThat(group.getStatus(leader).phase()).isEqualTo(Phase.AWAITING_REPORTS);
    var _ = group.getMember(leader).log.overrideRestartRule();
    group.commitEverywhere(1);
  }

  @Test
  void damagedMetadataIsReplacedOnceTheStateIsSetAside() {
    TestGroup group = startTruncatedGroup(SMALL_LIMITS);
    String name = group.getFollowers().getFirst();
    group.getNode(name).kill();
    flipBit(group, name, DiskLayout.METADATA_FILE, 10);
    assertThatThrownBy(() -> group.startMember(name)).isInstanceOf(DamagedDataException.class);

    group.discardState(name);
    group.startMember(name);
    group.commitEverywhere(1);

    assertThat(group.getNode(name).getDisk().listFiles(DiskLayout.DAMAGED_LOG_DIRECTORY))
        .isNotEmpty();
  }

  @Test
  void soleMemberRefusesToStartWithADamagedLog() {
    TestGroup group = new TestGroup(1, 1, SMALL_LIMITS);
    group.createOnDisk("commit-0");
    group.startMember("commit-0");
    group.commitEverywhere(5);
    group.getNode("commit-0").kill();
    flipBit(group, "commit-0", DiskLayout.LOG_DIRECTORY, 3);

    assertThatThrownBy(() -> group.startMember("commit-0"))
        .isInstanceOf(UnusableDirectoryException.class)
        .hasMessageContaining("restore a backup");
  }

  @Test
  void slowLinksCauseNoElection() {
    TestGroup group = TestGroup.startFive(1, ConsensusSettings.DEFAULTS);
    TestMember leader = group.awaitLeader();
    long term = leader.getLeaderTerm();
    for (String first : group.founders) {
      group.founders.forEach(
          second -> group.simulation.getNetwork().setBandwidth(first, second, 100_000));
    }
    long expectedCount = group.history.getCommandCount() + 3;

    // Each command occupies a link for five leader timeouts.
    for (int index = 0; index < 3; index++) {
      leader.propose(500_000);
    }
    group.simulation.runUntil(() -> group.history.getCommandCount() == expectedCount, 30_000);

    assertThat(group.founders).allMatch(name -> group.getStatus(name).term() == term);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void largeCommandsCommitIfOnlyTheLeadersLinksAreSlow(long seed) {
    TestGroup group = TestGroup.startFive(seed, ConsensusSettings.DEFAULTS);
    String slowMember = group.awaitLeader().getName();
    group
        .getFollowers()
        .forEach(name -> group.simulation.getNetwork().setBandwidth(slowMember, name, 100_000));
    long expectedCount = group.history.getCommandCount() + 3;
    long deadlineMillis = group.simulation.getNowMillis() + 30_000;

    // A slow leader may be deposed, so its successor gets the commands again, as from a site.
    long proposalTerm = 0;
    while (group.history.getCommandCount() < expectedCount) {
      TestMember leader = group.awaitLeader();
      if (leader.getLeaderTerm() > proposalTerm) {
        proposalTerm = leader.getLeaderTerm();
        for (long count = group.history.getCommandCount(); count < expectedCount; count++) {
          leader.propose(500_000);
        }
      }
      group.simulation.runFor(10);
      assertThat(group.simulation.getNowMillis()).isLessThan(deadlineMillis);
    }
  }

  /** Applies {@code fault} to the sender of a transfer and to one other member. */
  private static void assertCommitsResumeDuringTransfer(BiConsumer<TestGroup, List<String>> fault) {
    TestGroup group = startTruncatedGroup(SLOW_TRANSFER);
    String sender = group.awaitLeader().getName();
    String other = group.getFollowers().getLast();
    String receiver = startTransfer(group);
    group.simulation.runFor(1_000);
    fault.accept(group, List.of(sender, other));
    long faultMillis = group.simulation.getNowMillis();

    group.commitCommands(1);

    // The new download takes 10 s. Waiting for the first sender would add over 30 s.
    assertThat(group.simulation.getNowMillis() - faultMillis).isLessThan(22_000);
    assertThat(group.getCount(receiver, FETCHED)).isOne();
  }

  private static TestGroup startTruncatedGroup(ConsensusSettings settings) {
    TestGroup group = TestGroup.startFive(1, settings);
    group.commitEverywhere(100);
    group.simulation.runFor(1_000);
    return group;
  }

  /** Empties a follower's disk, and returns its name once its first chunk has arrived. */
  private static String startTransfer(TestGroup group) {
    String name = group.getFollowers().getFirst();
    group.restartWithEmptyDisk(name);
    group.simulation.runUntil(
        () -> group.getNode(name).getDisk().exists(DiskLayout.INCOMING_CHECKPOINT_DIRECTORY),
        TIMEOUT_MILLIS);
    return name;
  }

  private static void flipBit(TestGroup group, String name, String pathPrefix, long byteOffset) {
    SimulatedDisk disk = group.getNode(name).getDisk();
    disk.flipBit(disk.getFileSizes(pathPrefix).firstKey(), byteOffset * Byte.SIZE);
  }
}
