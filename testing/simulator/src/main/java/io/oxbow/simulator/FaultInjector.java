package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.testkit.SimulatedDisk.Damage;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults. Each run enables a random subset of the kinds, so that rare
 * combinations are not drowned out by the common ones.
 */
final class FaultInjector implements Participant {
  private static final long HOUR_MILLIS = 3_600_000;

  private static final int FORWARDER_POLL_COUNT = 200;

  private enum Kind {
    SITE_CUT,
    NODE_CUT,
    ONE_WAY_CUT,
    LINK_RESET,
    SLOW_LINK,
    PAUSE,
    SLOW_DISK,
    BLOCKED_DISK,
    SLOW_REPLAY,
    KILL,
    POWER_LOSS,
    POWER_LOSS_DURING_IO,
    GROUP_POWER_LOSS,
    LEADER_POWER_LOSS,
    FORWARDER_KILL,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_FILE,
    SYNC_ERROR,
    FULL_DISK,
    CLOCK_JUMP,
    WRONG_LEADER_CLOCK,
    SUBSCRIPTION_CHANGE,
    MEMBER_REPLACEMENT,
    POWER_LOSS_AFTER_ACKNOWLEDGEMENT,
    DISK_LOSS_AFTER_ACKNOWLEDGEMENT,
    DISK_LOSS_IN_BARE_MAJORITY,
    POWER_LOSS_AFTER_TRUNCATION,
    LAGGING_PEER,
    SITE_NODE_REMOVAL,
    POOR_UPLINK,
    MISSED_SUBSCRIPTION
  }

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final Administrator administrator;
  private final FaultActions actions;
  private final DiskFaults diskFaults;
  private final ExcessDiskLosses excessLosses;
  private final MemberReplacementScenario replacement;
  private final List<Kind> kinds = new ArrayList<>();
  private final int meanGapMillis;
  private int resentSessionCount;

  FaultInjector(RunContext run, Administrator administrator) {
    this.run = run;
    this.cluster = run.cluster();
    this.network = cluster.getSimulation().getNetwork();
    this.random = run.getRandom();
    this.administrator = administrator;
    actions = new FaultActions(run);
    diskFaults = new DiskFaults(run, actions);
    excessLosses = new ExcessDiskLosses(run, actions, diskFaults);
    replacement = new MemberReplacementScenario(run, actions, diskFaults);
    kinds.add(Kind.SITE_CUT);
    for (Kind kind : Kind.values()) {
      if (random.nextBoolean()) {
        kinds.add(kind);
      }
    }

    meanGapMillis = random.nextInt(200, 1500);
    scheduleNextFault();
    HintFaults.startFaults(run);
    new CheckpointFaults(run, actions).pollTransfers();
    // These can stop the group, or void a site's promises, for the rest of a run, so few have them.
    long seed = cluster.getSimulation().getSeed();
    if (seed % 7 == 1) {
      actions.scheduleStep(random.nextInt(500, 5000), excessLosses::emptyMemberDisks);
    }
    // It needs a working commit group and site, which later faults seldom leave.
    if (seed % 5 == 0) {
      actions.scheduleStep(0, () -> injectFault(Kind.MISSED_SUBSCRIPTION));
    }
    if (seed % 7 == 2) {
      actions.scheduleStep(random.nextInt(8000), () -> excessLosses.emptySiteDisks(run.drawSite()));
    }
  }

  DiskFaults getDiskFaults() {
    return diskFaults;
  }

  /** Ends every fault. A node that stops afterwards on damaged data is still repaired. */
  @Override
  public void stop() {
    actions.stop();
    excessLosses.scheduleRecovery();
  }

  @Override
  public boolean isFinished() {
    return !replacement.isRunning();
  }

  @Override
  public void checkFinalState() {
    replacement.checkVoters();
  }

  @Override
  public String toString() {
    return "the replacement of a member of " + cluster.getMemberNames();
  }

  private void scheduleNextFault() {
    actions.scheduleStep(
        random.nextInt(2 * meanGapMillis),
        () -> {
          injectFault(run.drawElement(kinds));
          scheduleNextFault();
        });
  }

  private void injectFault(Kind kind) {
    SimulatedNode node =
        kind == Kind.LEADER_POWER_LOSS || kind == Kind.WRONG_LEADER_CLOCK
            ? actions.findLeader()
            : run.drawElement(cluster.getNodes());
    SimulatedNode other = run.drawElement(cluster.getNodes());
    String name = node.getName();
    List<String> siteNames = actions.getSiteNodeNames(node);
    List<SimulatedNode> siteNodes = siteNames.stream().map(actions::getNode).toList();
    run.trace().accept(kind + " " + name + " (other " + other.getName() + ")");
    run.recorder().incrementCount("fault_" + kind.name().toLowerCase(Locale.ROOT));
    switch (kind) {
      case SITE_CUT -> actions.isolateNodes(siteNames);
      case NODE_CUT -> actions.isolateNodes(List.of(name));
      case ONE_WAY_CUT -> {
        List<String> targets = actions.getSiteNodeNames(other);
        targets.forEach(target -> network.cutOneWay(name, target));
        actions.scheduleRepair(name, () -> targets.forEach(target -> network.heal(name, target)));
      }
      case LINK_RESET ->
          cluster.getNodes().forEach(peer -> network.resetLinks(name, peer.getName()));
      case SLOW_LINK -> slowLinks(siteNames, actions.getSiteNodeNames(other));
      case POOR_UPLINK -> new PoorUplink(run, actions, run.drawSite()).shapeBriefly();
      case PAUSE -> {
        node.pause();
        actions.scheduleNodeRepair(node);
      }
      case SLOW_DISK -> slowDisk(node);
      case BLOCKED_DISK -> {
        node.setDiskBlocked(true);
        actions.scheduleRepair(name, () -> node.setDiskBlocked(false));
      }
      case SLOW_REPLAY -> {
        // Rebases then overlap with requests, entries and frames.
        siteNodes.forEach(member -> member.setYieldMillis(random.nextInt(5, 150)));
        actions.addFinalRepair(() -> siteNodes.forEach(member -> member.setYieldMillis(0)));
      }
      case KILL -> {
        node.kill();
        actions.scheduleNodeRepair(node);
      }
      case FORWARDER_KILL -> killForwarder(FORWARDER_POLL_COUNT);
      case POWER_LOSS, LEADER_POWER_LOSS -> actions.cutPower(node);
      case POWER_LOSS_DURING_IO -> {
        node.getDisk().crashAfterOperations(random.nextInt(1, 30));
        actions.scheduleNodeRepair(node);
      }
      case GROUP_POWER_LOSS -> siteNodes.forEach(actions::cutPower);
      case EMPTY_DISK -> diskFaults.emptyDisk(node);
      case OLD_DISK -> diskFaults.rollBackDisk(node);
      case DAMAGED_FILE -> diskFaults.damageFile(node, run.drawElement(List.of(Damage.values())));
      case SYNC_ERROR -> diskFaults.failNextSync(node);
      case FULL_DISK -> diskFaults.fillDisk(node);
      case CLOCK_JUMP -> {
        long errorMillis = random.nextLong(-HOUR_MILLIS, HOUR_MILLIS);
        node.jumpWallClock(errorMillis);
        // Every scheduled call must become due after the faults. A site node's clock stays wrong.
        if (FaultActions.isMember(node)) {
          actions.addFinalRepair(() -> node.jumpWallClock(-errorMillis));
        }
      }
      case WRONG_LEADER_CLOCK -> {
        long errorMillis =
            (random.nextBoolean() ? 24 : -24) * HOUR_MILLIS * random.nextInt(91, 400);
        node.jumpWallClock(errorMillis);
        actions.scheduleRepair(name, () -> node.jumpWallClock(-errorMillis));
      }
      case SUBSCRIPTION_CHANGE -> {
        if (!FaultActions.isMember(node)) {
          administrator.putSite(node.getSite(), random.nextBoolean());
        }
      }
      case MISSED_SUBSCRIPTION ->
          new MissedSubscription(run, actions, administrator, "resent-" + resentSessionCount++)
              .startFault();
      case MEMBER_REPLACEMENT -> replacement.startReplacement();
      case POWER_LOSS_AFTER_ACKNOWLEDGEMENT -> cutPowerAfterAcknowledgement(siteNames, siteNodes);
      case DISK_LOSS_AFTER_ACKNOWLEDGEMENT -> loseDiskAfterAcknowledgement(siteNames);
      case DISK_LOSS_IN_BARE_MAJORITY -> loseDiskInBareMajority();
      case POWER_LOSS_AFTER_TRUNCATION -> siteNodes.forEach(this::cutPowerAfterTruncation);
      case LAGGING_PEER -> reconnectLaggingPeer(node, siteNames);
      case SITE_NODE_REMOVAL -> removeSiteNode(node);
    }
  }

  /** The node keeps running, so it must still upload its writes. The repair adds it again. */
  private void removeSiteNode(SimulatedNode node) {
    if (!FaultActions.isMember(node) && cluster.unregisterNode(node.getName())) {
      administrator.putSite(node.getSite());
      actions.scheduleRepair(
          "the registration of " + node.getName(),
          () -> {
            cluster.registerNode(node.getName());
            administrator.putSite(node.getSite());
          });
    }
  }

  /** Slow disks and a cut uplink leave an early acknowledgement with nothing behind it. */
  private void cutPowerAfterAcknowledgement(List<String> names, List<SimulatedNode> nodes) {
    actions.isolateNodes(names);
    nodes.forEach(node -> node.setBackgroundDelayMillis(50));
    actions.scheduleRepair(
        names.toString(), () -> nodes.forEach(node -> node.setBackgroundDelayMillis(0)));
    actions.runAfterAcknowledgement(names, _ -> nodes.forEach(actions::cutPower));
  }

  /** Whatever replaces a deleted log segment must have been durable before the deletion. */
  private void cutPowerAfterTruncation(SimulatedNode node) {
    node.getDisk().crashAfterDeletion(".log", random.nextInt(1, 6));
    actions.scheduleNodeRepair(node);
  }

  /**
   * A node misses commits, and then tentative writes that follow them. It gets both at once from
   * its peers, and its slow disk delays the commits more.
   */
  private void reconnectLaggingPeer(SimulatedNode node, List<String> siteNames) {
    network.isolate(List.of(node.getName()));
    actions.scheduleStep(
        random.nextInt(500, 2500),
        () -> {
          actions.isolateNodes(siteNames);
          actions.scheduleStep(
              random.nextInt(100, 1000),
              () -> {
                slowDisk(node);
                siteNames.forEach(peer -> network.heal(node.getName(), peer));
              });
        });
  }

  /** Kills the next follower that holds a site's unexecuted blocks. */
  private void killForwarder(int remainingPollCount) {
    for (String name : cluster.getMemberNames()) {
      SimulatedNode member = actions.getNode(name);
      if (cluster.findService(name) instanceof CommitNode service
          && member.getMetrics().readGauge("commit_forwarded_blocks") > 0
          && !service.getStatus().leader()) {
        run.trace().accept("kill forwarder " + name);
        run.recorder().incrementCount("killed_forwarders");
        member.kill();
        actions.scheduleNodeRepair(member);
        return;
      }
    }
    if (remainingPollCount > 0) {
      actions.scheduleStep(random.nextInt(1, 10), () -> killForwarder(remainingPollCount - 1));
    }
  }

  private void slowDisk(SimulatedNode node) {
    node.setBackgroundDelayMillis(random.nextInt(5, 300));
    actions.scheduleRepair(node.getName(), () -> node.setBackgroundDelayMillis(0));
  }

  /** No node reaches another, so only the disk that is lost can hold the write. */
  private void loseDiskAfterAcknowledgement(List<String> siteNames) {
    siteNames.forEach(name -> actions.isolateNodes(List.of(name)));
    actions.runAfterAcknowledgement(siteNames, diskFaults::emptyDisk);
  }

  /**
   * Three members commit without the other two. One of the three then loses its disk and joins
   * those two, which makes a majority that has none of the commits.
   */
  private void loseDiskInBareMajority() {
    List<String> members = actions.listMembersFromLeader();
    SimulatedNode forgetting = actions.getNode(members.get(2));
    network.isolate(members.subList(3, 5));
    actions.scheduleStep(
        random.nextInt(500, 2500),
        () -> {
          actions.healNodes(members.subList(3, 5));
          actions.isolateNodes(members.subList(0, 2));
          if (random.nextBoolean()) {
            diskFaults.rollBackDisk(forgetting);
          } else {
            diskFaults.emptyDisk(forgetting);
          }
          actions.repairNode(forgetting);
        });
  }

  private void slowLinks(List<String> firstNames, List<String> secondNames) {
    LongConsumer setBandwidth =
        bytesPerSecond ->
            firstNames.forEach(
                first ->
                    secondNames.forEach(
                        second -> network.setBandwidth(first, second, bytesPerSecond)));
    setBandwidth.accept(random.nextLong(2_000, 50_000));
    actions.scheduleRepair(firstNames.toString(), () -> setBandwidth.accept(0));
  }
}
