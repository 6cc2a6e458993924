package io.oxbow.consensus;

import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A simulated commit group whose members check their deliveries against one history. */
final class TestGroup {
  static final long HISTORY_ID = 0x1234;
  static final long TIMEOUT_MILLIS = 60_000;

  /** Limits so small that truncation, disk reads and checkpoints happen within 100 entries. */
  static final ConsensusSettings SMALL_LIMITS =
      new ConsensusSettings(
          1_000, 4_096, 3_600_000, 1_024, 2_048, 1_024, 4_096, 16, 8, 256, 1 << 20);

  final Simulation simulation;
  final CommittedHistory history = new CommittedHistory();
  final List<String> founders;

  /** The commit nodes in the topology file of a member that starts. */
  List<String> peerNames;

  /** The witnesses in the topology, which running members reload. */
  WitnessTopology topology = WitnessTopology.NONE;

  /** The members that have another file than {@link #topology}. */
  final Map<String, WitnessTopology> outdatedTopologies = new TreeMap<>();

  boolean isFinalized = true;

  private final ConsensusSettings settings;
  private final Map<String, TestMember> members = new TreeMap<>();

  /** Adds the nodes, with empty disks and stopped. */
  TestGroup(long seed, int founderCount, ConsensusSettings settings) {
    this.simulation = new Simulation(seed);
    this.settings = settings;
    this.founders = IntStream.range(0, founderCount).mapToObj(i -> "commit-" + i).toList();
    this.peerNames = founders;
    founders.forEach(name -> simulation.addNode(name, "hq"));
  }

  /** Returns a new group of five in which every member has caught up. */
  static TestGroup startFive(long seed, ConsensusSettings settings) {
    TestGroup group = new TestGroup(seed, 5, settings);
    group.founders.forEach(group::createOnDisk);
    group.founders.forEach(group::startMember);
    group.commitEverywhere(1);
    return group;
  }

  void createOnDisk(String name) {
    RaftGroup.create(getNode(name).getDisk(), founders, HISTORY_ID, 0);
  }

  SimulatedNode getNode(String name) {
    return simulation.getNode(name);
  }

  TestMember getMember(String name) {
    return members.get(name);
  }

  LogStatus getStatus(String name) {
    return getMember(name).log.getStatus();
  }

  void startMember(String name) {
    members.put(
        name,
        new TestMember(
            getNode(name),
            settings,
            peerNames,
            () -> outdatedTopologies.getOrDefault(name, topology),
            () -> isFinalized,
            history));
  }

  void restartWithEmptyDisk(String name) {
    getNode(name).crash();
    getNode(name).getDisk().wipe();
    startMember(name);
  }

  /** Stops the member and deletes its state, as the repair of a damaged store does. */
  void discardState(String name) {
    getNode(name).kill();
    getNode(name).getDisk().delete(TestMember.STORE_NAME);
    getNode(name).getDisk().syncDirectory("");
  }

  long getCount(String name, String counterName) {
    return getNode(name).getMetrics().getCount(counterName);
  }

  List<TestMember> getRunningMembers() {
    return members.values().stream()
        .filter(member -> getNode(member.getName()).isRunning())
        .toList();
  }

  Optional<TestMember> findLeader() {
    return getRunningMembers().stream()
        .filter(TestMember::isLeader)
        .max(Comparator.comparingLong(TestMember::getLeaderTerm));
  }

  TestMember awaitLeader() {
    simulation.runUntil(() -> findLeader().isPresent(), TIMEOUT_MILLIS);
    return findLeader().orElseThrow();
  }

  /** Returns the running members other than the leader. */
  List<String> getFollowers() {
    String leader = awaitLeader().getName();
    return getRunningMembers().stream()
        .map(TestMember::getName)
        .filter(name -> !name.equals(leader))
        .toList();
  }

  /** Commits at least {@code count} more commands, proposing again after leader changes. */
  void commitCommands(int count) {
    long targetCount = history.getCommandCount() + count;
    long deadlineMillis = simulation.getNowMillis() + TIMEOUT_MILLIS;
    while (history.getCommandCount() < targetCount) {
      if (simulation.getNowMillis() > deadlineMillis) {
        throw new AssertionError("no progress with " + describeMembers());
      }
      findLeader()
          .ifPresent(
              leader -> {
                for (long i = history.getCommandCount(); i < targetCount; i++) {
                  leader.propose(100);
                }
              });
      var _ = simulation.tryRunUntil(() -> history.getCommandCount() >= targetCount, 1_000);
    }
  }

  /** Commits commands, and waits until every running member has caught up and applied them. */
  void commitEverywhere(int count) {
    commitCommands(count);
    long index = history.getLastIndex();
    for (TestMember member : getRunningMembers()) {
      if (!simulation.tryRunUntil(
          () -> member.isCaughtUp() && member.getAppliedIndex() >= index, TIMEOUT_MILLIS)) {
        throw new AssertionError(member.getName() + " has not caught up with " + describeMembers());
      }
    }
  }

  /**
   * Lets a member catch up, with a power loss after {@code operationCount} disk operations. Returns
   * false if it needed fewer.
   */
  boolean catchUpWithPowerLoss(String name, int operationCount) {
    getNode(name).getDisk().crashAfterOperations(operationCount);
    simulation.runUntil(
        () -> !getNode(name).isRunning() || getMember(name).isCaughtUp(), TIMEOUT_MILLIS);
    boolean hasCrashed = !getNode(name).isRunning();
    if (hasCrashed) {
      startMember(name);
      simulation.runUntil(() -> getMember(name).isCaughtUp(), TIMEOUT_MILLIS);
    }
    return hasCrashed;
  }

  private String describeMembers() {
    StringBuilder text = new StringBuilder("seed " + simulation.getSeed());
    for (TestMember member : getRunningMembers()) {
      text.append('\n').append(member.getName()).append(": ").append(member.log.getStatus());
    }
    return text.toString();
  }
}
