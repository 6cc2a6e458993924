package io.oxbow.simulator;

import io.oxbow.engine.Catalog;
import io.oxbow.service.NodeService;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults within the bounds of the promises: any crashes, pauses and cuts, one
 * lost disk per site, and one at a time in the commit group. Each run enables a random subset of
 * the kinds, so that rare combinations are not drowned out by the common ones.
 */
final class FaultInjector {
  private enum Kind {
    SITE_CUT,
    NODE_CUT,
    ONE_WAY_CUT,
    LINK_RESET,
    SLOW_LINK,
    PAUSE,
    SLOW_DISK,
    SLOW_REPLAY,
    KILL,
    POWER_LOSS,
    POWER_LOSS_DURING_IO,
    GROUP_POWER_LOSS,
    LEADER_POWER_LOSS,
    EMPTY_DISK,
    OLD_DISK,
    BIT_FLIP,
    SYNC_ERROR,
    FULL_DISK,
    CLOCK_JUMP,
    SUBSCRIPTION_CHANGE,
    POWER_LOSS_AFTER_ACKNOWLEDGEMENT,
    DISK_LOSS_AFTER_ACKNOWLEDGEMENT,
    DISK_LOSS_IN_BARE_MAJORITY,
    POWER_LOSS_AFTER_TRUNCATION,
    LAGGING_PEER
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final Recorder recorder;
  private final Administrator administrator;
  private final Consumer<String> trace;
  private final List<Kind> kinds = new ArrayList<>();
  private final int meanGapMillis;
  private final Map<String, SimulatedDisk> backups = new HashMap<>();
  private final Set<String> nodesWithIoFault = new HashSet<>();
  private final Set<String> nodesWithDamage = new HashSet<>();

  /** Commit nodes that have marked their damage. It is gone once they are ready again. */
  private final Set<String> repairingMembers = new HashSet<>();

  /** For each site, the node that lost its disk; for headquarters, until it has caught up. */
  private final Map<String, String> diskLosses = new HashMap<>();

  private final List<Runnable> repairs = new ArrayList<>();
  private boolean stopped;

  FaultInjector(
      SimulatedCluster cluster,
      Recorder recorder,
      Administrator administrator,
      Consumer<String> trace) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.network = simulation.getNetwork();
    this.random = simulation.getRandom();
    this.recorder = recorder;
    this.administrator = administrator;
    this.trace = trace;
    kinds.add(Kind.SITE_CUT);
    for (Kind kind : Kind.values()) {
      if (random.nextBoolean()) {
        kinds.add(kind);
      }
    }
    meanGapMillis = random.nextInt(200, 1500);
    for (SimulatedNode node : simulation.getNodes()) {
      node.setFailureHandler(cause -> handleFailure(node, cause));
      simulation.schedule(random.nextInt(8000), () -> takeBackup(node));
    }
    scheduleNextFault();
  }

  /** Ends every fault. A node that stops afterwards on damaged data is still repaired. */
  void stop() {
    stopped = true;
    List.copyOf(repairs).forEach(Runnable::run);
    repairs.clear();
    network.healAll();
    simulation.getNodes().forEach(this::repairNode);
  }

  private void scheduleNextFault() {
    simulation.schedule(
        random.nextInt(2 * meanGapMillis),
        () -> {
          if (!stopped) {
            injectFault(kinds.get(random.nextInt(kinds.size())));
            scheduleNextFault();
          }
        });
  }

  private void injectFault(Kind kind) {
    SimulatedNode node = kind == Kind.LEADER_POWER_LOSS ? findLeader() : drawNode();
    SimulatedNode other = drawNode();
    String name = node.getName();
    List<String> siteNodes = SimulatedCluster.getNodeNames(node.getSite());
    trace.accept(kind + " " + name + " (other " + other.getName() + ")");
    recorder.incrementCount("fault_" + kind.name().toLowerCase(Locale.ROOT));
    switch (kind) {
      case SITE_CUT -> isolateNodes(siteNodes);
      case NODE_CUT -> isolateNodes(List.of(name));
      case ONE_WAY_CUT -> {
        List<String> targets = SimulatedCluster.getNodeNames(other.getSite());
        targets.forEach(target -> network.cutOneWay(name, target));
        scheduleRepair(name, () -> targets.forEach(target -> network.heal(name, target)));
      }
      case LINK_RESET ->
          simulation.getNodes().forEach(peer -> network.resetLinks(name, peer.getName()));
      case SLOW_LINK -> slowLinks(siteNodes, SimulatedCluster.getNodeNames(other.getSite()));
      case PAUSE -> {
        if (node.isRunning() && !node.isPaused()) {
          node.pause();
          scheduleRepair(name, () -> repairNode(node));
        }
      }
      case SLOW_DISK -> slowDisk(node);
      case SLOW_REPLAY -> {
        // Rebases then overlap with requests, entries and frames.
        siteNodes.forEach(
            member -> simulation.getNode(member).setYieldMillis(random.nextInt(5, 150)));
        repairs.add(
            () -> siteNodes.forEach(member -> simulation.getNode(member).setYieldMillis(0)));
      }
      case KILL -> {
        if (node.isRunning()) {
          node.kill();
        }
        scheduleRepair(name, () -> repairNode(node));
      }
      case POWER_LOSS, LEADER_POWER_LOSS -> cutPower(node);
      case POWER_LOSS_DURING_IO -> {
        node.getDisk().crashAfterOperations(random.nextInt(1, 30));
        scheduleRepair(name, () -> repairNode(node));
      }
      case GROUP_POWER_LOSS -> siteNodes.forEach(member -> cutPower(simulation.getNode(member)));
      case EMPTY_DISK, OLD_DISK, BIT_FLIP -> loseDisk(node, kind);
      case SYNC_ERROR, FULL_DISK -> {
        nodesWithIoFault.add(name);
        if (kind == Kind.SYNC_ERROR) {
          node.getDisk().failNextSync();
        } else {
          node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes("") + random.nextInt(4096));
        }
        scheduleRepair(name, () -> repairNode(node));
      }
      case CLOCK_JUMP -> node.jumpWallClock(random.nextLong(-3_600_000, 3_600_000));
      case POWER_LOSS_AFTER_ACKNOWLEDGEMENT -> cutPowerAfterAcknowledgement(siteNodes);
      case DISK_LOSS_AFTER_ACKNOWLEDGEMENT -> loseDiskAfterAcknowledgement(siteNodes);
      case DISK_LOSS_IN_BARE_MAJORITY -> loseDiskInBareMajority();
      case POWER_LOSS_AFTER_TRUNCATION -> siteNodes.forEach(this::cutPowerAfterTruncation);
      case LAGGING_PEER -> reconnectLaggingPeer(node, siteNodes);
      case SUBSCRIPTION_CHANGE -> {
        if (!node.getSite().equals(Catalog.HEADQUARTERS)) {
          administrator.putSite(node.getSite(), random.nextBoolean());
        }
      }
    }
  }

  /** Slow disks and a cut uplink leave an early acknowledgement with nothing behind it. */
  private void cutPowerAfterAcknowledgement(List<String> siteNodes) {
    List<SimulatedNode> nodes = siteNodes.stream().map(simulation::getNode).toList();
    isolateNodes(siteNodes);
    nodes.forEach(node -> node.setBackgroundDelayMillis(50));
    scheduleRepair(
        siteNodes.toString(), () -> nodes.forEach(node -> node.setBackgroundDelayMillis(0)));
    runAfterAcknowledgement(siteNodes, _ -> nodes.forEach(this::cutPower));
  }

  /** Whatever replaces a deleted log segment must have been durable before the deletion. */
  private void cutPowerAfterTruncation(String name) {
    SimulatedNode node = simulation.getNode(name);
    node.getDisk().crashAfterDeletion(".log", random.nextInt(1, 6));
    scheduleRepair(name, () -> repairNode(node));
  }

  /**
   * A node misses commits, and then tentative writes that follow them. It gets both at once from
   * its peers, and its slow disk delays the commits more.
   */
  private void reconnectLaggingPeer(SimulatedNode node, List<String> siteNodes) {
    network.isolate(List.of(node.getName()));
    scheduleUnlessStopped(
        random.nextInt(500, 2500),
        () -> {
          isolateNodes(siteNodes);
          scheduleUnlessStopped(
              random.nextInt(100, 1000),
              () -> {
                slowDisk(node);
                siteNodes.forEach(peer -> network.heal(node.getName(), peer));
              });
        });
  }

  private void slowDisk(SimulatedNode node) {
    node.setBackgroundDelayMillis(random.nextInt(5, 300));
    scheduleRepair(node.getName(), () -> node.setBackgroundDelayMillis(0));
  }

  private void scheduleUnlessStopped(long delayMillis, Runnable step) {
    simulation.schedule(
        delayMillis,
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  /** No node reaches another, so only the disk that is lost can hold the write. */
  private void loseDiskAfterAcknowledgement(List<String> siteNodes) {
    siteNodes.forEach(name -> isolateNodes(List.of(name)));
    runAfterAcknowledgement(siteNodes, node -> loseDisk(node, Kind.EMPTY_DISK));
  }

  private void runAfterAcknowledgement(List<String> names, Consumer<SimulatedNode> fault) {
    recorder.setAcknowledgementListener(
        name -> {
          if (!stopped && names.contains(name)) {
            recorder.setAcknowledgementListener(_ -> {});
            trace.accept("fault after an acknowledgement by " + name);
            fault.accept(simulation.getNode(name));
          }
        });
  }

  /**
   * Three members commit without the other two. One of the three then loses its disk and joins
   * those two, which makes a majority that has none of the commits.
   */
  private void loseDiskInBareMajority() {
    List<String> members = new ArrayList<>(SimulatedCluster.COMMIT_NODES);
    Collections.rotate(members, -members.indexOf(findLeader().getName()));
    SimulatedNode forgetting = simulation.getNode(members.get(2));
    network.isolate(members.subList(3, 5));
    simulation.schedule(
        random.nextInt(500, 2500),
        () -> {
          if (!stopped) {
            healNodes(members.subList(3, 5));
            isolateNodes(members.subList(0, 2));
            loseDisk(forgetting, random.nextBoolean() ? Kind.OLD_DISK : Kind.EMPTY_DISK);
            repairNode(forgetting);
          }
        });
  }

  private void healNodes(List<String> names) {
    names.forEach(
        name -> simulation.getNodes().forEach(peer -> network.heal(name, peer.getName())));
  }

  private void isolateNodes(List<String> names) {
    network.isolate(names);
    scheduleRepair(names.toString(), () -> healNodes(names));
  }

  private void slowLinks(List<String> firstNames, List<String> secondNames) {
    Consumer<Long> setBandwidth =
        bytesPerSecond ->
            firstNames.forEach(
                first ->
                    secondNames.forEach(
                        second -> network.setBandwidth(first, second, bytesPerSecond)));
    setBandwidth.accept(random.nextLong(2_000, 50_000));
    scheduleRepair(firstNames.toString(), () -> setBandwidth.accept(0L));
  }

  private void cutPower(SimulatedNode node) {
    if (node.isRunning()) {
      node.crash();
    }
    scheduleRepair(node.getName(), () -> repairNode(node));
  }

  private void takeBackup(SimulatedNode node) {
    // Restoring a damaged copy would be two faults counted as one.
    if (!nodesWithDamage.contains(node.getName())) {
      backups.put(node.getName(), node.getDisk().copy());
    }
  }

  private void loseDisk(SimulatedNode node, Kind kind) {
    String site = node.getSite();
    String previous = diskLosses.get(site);
    if (previous != null && cluster.isReady(previous) && repairingMembers.remove(previous)) {
      nodesWithDamage.remove(previous);
    }
    if (previous != null
        && (!site.equals(Catalog.HEADQUARTERS)
            || nodesWithDamage.contains(previous)
            || !cluster.isReady(previous))) {
      return;
    }
    diskLosses.put(site, node.getName());
    recorder.recordDiskLoss(cluster.getReplicaSet(site));
    cluster.getCsnMonitor().recordDiskLoss(node.getName());
    recorder.incrementCount("disk_losses");
    trace.accept("disk loss at " + node.getName());
    if (kind == Kind.BIT_FLIP) {
      nodesWithDamage.add(node.getName());
      trace.accept("flipped a bit in " + node.getDisk().flipRandomBit(""));
      if (random.nextBoolean()) {
        cutPower(node);
      }
      return;
    }
    cutPower(node);
    SimulatedDisk backup = backups.get(node.getName());
    if (kind == Kind.OLD_DISK && backup != null) {
      node.getDisk().restoreFrom(backup);
    } else {
      node.getDisk().wipe();
    }
  }

  /** Acts as the supervisor, which restarts a stopped node. */
  private void handleFailure(SimulatedNode node, Throwable failure) {
    trace.accept(node.getName() + " stopped: " + failure);
    if (hasCause(failure, DamagedDataException.class) && nodesWithDamage.contains(node.getName())) {
      recorder.incrementCount("detected_damage");
      recordDamage(node, failure);
    } else if (!hasCause(failure, UncheckedIOException.class)
        || !nodesWithIoFault.contains(node.getName())) {
      throw new AssertionError(node.getName() + " stopped: " + failure, failure);
    }
    simulation.schedule(random.nextInt(10, 1000), () -> repairNode(node));
  }

  /** Does what the server does before it halts. */
  private void recordDamage(SimulatedNode node, Throwable failure) {
    try {
      DamageMarker.recordFailure(node.getDisk(), failure);
      if (node.getSite().equals(Catalog.HEADQUARTERS)
          && DamageMarker.readReason(node.getDisk()) != null) {
        repairingMembers.add(node.getName());
      }
    } catch (SimulatedCrash e) {
      trace.accept(node.getName() + " lost power while it wrote its damage marker");
    }
  }

  private void repairNode(SimulatedNode node) {
    node.getDisk().clearFaults();
    if (node.isRunning() && node.isPaused()) {
      node.resume();
    }
    cluster.startNode(node.getName());
  }

  private void scheduleRepair(String target, Runnable repair) {
    repairs.add(repair);
    simulation.schedule(
        random.nextInt(3) == 0 ? random.nextInt(300) : random.nextInt(8000),
        () -> {
          if (repairs.removeIf(pending -> pending.equals(repair))) {
            trace.accept("repair " + target);
            repair.run();
          }
        });
  }

  private SimulatedNode drawNode() {
    return simulation.getNodes().get(random.nextInt(simulation.getNodes().size()));
  }

  private SimulatedNode findLeader() {
    for (String name : SimulatedCluster.COMMIT_NODES) {
      NodeService service = cluster.findService(name);
      if (service != null && service.getStatus().leader()) {
        return simulation.getNode(name);
      }
    }
    return drawNode();
  }

  private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (type.isInstance(cause)) {
        return true;
      }
    }
    return false;
  }
}
