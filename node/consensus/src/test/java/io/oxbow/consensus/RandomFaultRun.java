package io.oxbow.consensus;

import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One seed: load and reads under random faults, then healing and a demand for progress. At most one
 * disk at a time is old, empty or damaged. Every third seed also replaces a member.
 */
final class RandomFaultRun {
  private static final int FAULT_COUNT = 40;
  private static final String NEW_MEMBER = "commit-new";

  private final TestGroup group;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<String> names;
  private final Map<String, SimulatedDisk> oldDisks = new HashMap<>();
  private String memberWithBadDisk;
  private String memberToReplace;
  private CompletableFuture<Void> replacement;
  private long replacementTerm;
  private boolean loadRunning = true;

  RandomFaultRun(long seed) {
    group = TestGroup.startFive(seed, createSettings(seed));
    simulation = group.simulation;
    random = simulation.getRandom();
    names = new ArrayList<>(group.founders);
    if (seed % 3 == 0) {
      memberToReplace = pickName();
      simulation.addNode(NEW_MEMBER, "hq");
      names.add(NEW_MEMBER);
      group.startMember(NEW_MEMBER);
    }
  }

  Simulation run() {
    runLoadStep();
    for (int i = 0; i < FAULT_COUNT; i++) {
      injectFault();
      if (i > FAULT_COUNT / 4) {
        requestReplacement();
      }
      simulation.runFor(random.nextBoolean() ? random.nextLong(20) : random.nextLong(2_000));
    }
    healAll();
    loadRunning = false;
    if (memberToReplace != null) {
      simulation.runUntil(this::requestReplacement, TestGroup.TIMEOUT_MILLIS);
      group.getNode(memberToReplace).crash();
    }
    group.commitEverywhere(20);
    return simulation;
  }

  /** Also wipes any number of disks. The group may stop for good, but must never fork. */
  Simulation runWithManyEmptyDisks() {
    runLoadStep();
    for (int i = 0; i < FAULT_COUNT; i++) {
      injectFault();
      if (random.nextInt(8) == 0) {
        for (int count = 2 + random.nextInt(3); count > 0; count--) {
          String name = pickName();
          group.getNode(name).crash();
          group.getNode(name).getDisk().wipe();
          startIfStopped(name);
        }
      }
      simulation.runFor(random.nextLong(2_000));
    }
    healAll();
    simulation.runFor(5_000);
    return simulation;
  }

  private static ConsensusSettings createSettings(long seed) {
    if (seed % 4 == 0) {
      return ConsensusSettings.DEFAULTS;
    }
    return seed % 4 == 1
        ? new ConsensusSettings(300, 64 << 10, 5_000, 4_096, 0, 1, 1, 4, 25, 100, 20_000)
        : TestGroup.SMALL_LIMITS;
  }

  /** Returns whether the replacement is complete, and otherwise makes sure that it is requested. */
  private boolean requestReplacement() {
    if (memberToReplace == null
        || (replacement != null && replacement.state() == CompletableFuture.State.SUCCESS)) {
      return true;
    }
    group
        .findLeader()
        .filter(leader -> leader.getLeaderTerm() != replacementTerm)
        .ifPresent(
            leader -> {
              replacementTerm = leader.getLeaderTerm();
              replacement = leader.log.replaceMember(memberToReplace, NEW_MEMBER);
            });
    return false;
  }

  private void runLoadStep() {
    for (TestMember member : group.getRunningMembers()) {
      if (member.isLeader()) {
        for (int count = random.nextInt(4); count > 0; count--) {
          member.propose(random.nextInt(300));
        }
      }
      if (random.nextInt(10) == 0) {
        var _ = member.requestCheckedReadIndex();
      }
      if (member.isCaughtUp() && member.getName().equals(memberWithBadDisk)) {
        memberWithBadDisk = null;
      }
    }
    if (loadRunning) {
      simulation.schedule(1 + random.nextInt(60), this::runLoadStep);
    }
  }

  private void injectFault() {
    String name =
        random.nextInt(3) == 0
            ? group.findLeader().map(TestMember::getName).orElseGet(this::pickName)
            : pickName();
    String other =
        names.get((names.indexOf(name) + 1 + random.nextInt(names.size() - 1)) % names.size());
    SimulatedNode node = group.getNode(name);
    switch (random.nextInt(23)) {
      case 0 -> node.crash();
      case 1 -> node.kill();
      case 2 -> node.getDisk().crashAfterOperations(1 + random.nextInt(30));
      case 3 -> node.pause();
      case 4 -> simulation.getNetwork().isolate(List.of(name, other));
      case 5 -> simulation.getNetwork().cutOneWay(name, other);
      case 6 -> simulation.getNetwork().resetLinks(name, other);
      case 7 -> simulation.getNetwork().setDelayMillis(name, other, random.nextInt(60));
      case 8 -> oldDisks.put(name, node.getDisk().copy());
      case 9, 10, 11 -> replaceDisk(name);
      case 12 -> {
        names.forEach(each -> group.getNode(each).crash());
        names.forEach(this::startIfStopped);
      }
      case 13 -> node.jumpWallClock(random.nextLong(-100_000, 100_000));
      case 14, 15 ->
          List.of(name, other).forEach(each -> group.getMember(each).environment.setStalled(true));
      case 16, 17 -> discardState(name);
      default -> healAll();
    }
    if (random.nextBoolean()) {
      startIfStopped(pickName());
    }
  }

  private void replaceDisk(String name) {
    if (memberWithBadDisk != null && !memberWithBadDisk.equals(name)) {
      return;
    }
    memberWithBadDisk = name;
    SimulatedNode node = group.getNode(name);
    node.crash();
    if (oldDisks.containsKey(name)) {
      node.getDisk().restoreFrom(oldDisks.get(name));
    } else if (random.nextBoolean()) {
      node.getDisk().wipe();
    } else {
      node.getDisk().flipRandomBit(DiskLayout.LOG_DIRECTORY + "/");
    }
    startIfStopped(name);
  }

  private void discardState(String name) {
    if (memberWithBadDisk == null || memberWithBadDisk.equals(name)) {
      memberWithBadDisk = name;
      group.getNode(name).crash();
      group.getNode(name).getDisk().clearFaults();
      group.discardState(name);
      startIfStopped(name);
    }
  }

  private void healAll() {
    simulation.getNetwork().healAll();
    for (String name : names) {
      group.getNode(name).getDisk().crashAfterOperations(0);
      group.getNode(name).resume();
      group.getMember(name).environment.setStalled(false);
      startIfStopped(name);
    }
  }

  private void startIfStopped(String name) {
    while (!group.getNode(name).isRunning()) {
      try {
        group.startMember(name);
      } catch (SimulatedCrash e) {
        // The power failed during recovery, and the next attempt recovers from that.
        group.getNode(name).crash();
      }
    }
  }

  private String pickName() {
    return names.get(random.nextInt(names.size()));
  }
}
