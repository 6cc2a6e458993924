package io.oxbow.simulator;

import io.oxbow.consensus.RaftGroup;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Empties several disks of one site, or of the commit group, at once. That is beyond the fault
 * bounds, but an empty disk is detectable. So a site may lose writes and the group may stop, but no
 * node may answer wrongly.
 */
final class ExcessDiskLosses {
  /** How long after the end of all faults a group that has not recovered gets its disks back. */
  private static final long RECOVERY_TIMEOUT_MILLIS = 10_000;

  private static final long POLL_INTERVAL_MILLIS = 20;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final FaultActions actions;
  private final DiskFaults diskFaults;
  private final RandomGenerator random;

  /** The last contents of the members' emptied disks. */
  private final Map<String, SimulatedDisk> removedDisks = new LinkedHashMap<>();

  ExcessDiskLosses(RunContext run, FaultActions actions, DiskFaults diskFaults) {
    this.run = run;
    this.cluster = run.cluster();
    this.actions = actions;
    this.diskFaults = diskFaults;
    this.random = run.getRandom();
  }

  void emptySiteDisks(String site) {
    if (!diskFaults.tryReserveSite(site, () -> false)) {
      return;
    }
    List<String> names = SimulatedCluster.getNodeNames(site).subList(0, random.nextInt(2, 4));
    run.recorder().recordDiskLoss(cluster.getReplicaSet(site), names.size());
    run.recorder().incrementCount("excess_site_disk_losses");
    for (String name : names) {
      cluster.getCsnMonitor().recordDiskLoss(name);
      actions.cutPower(actions.getNode(name));
      actions.getNode(name).getDisk().wipe();
    }
    run.trace().accept("emptied the disks of " + names);
  }

  /**
   * Three members commit without the other two. Two of the three then lose their disks, and the
   * leader, which has the only copy, becomes unreachable or loses its disk too.
   */
  void emptyMemberDisks() {
    if (!cluster.getMemberNames().stream().allMatch(cluster::isReady)
        || !diskFaults.tryReserveSite(Catalog.HEADQUARTERS, () -> false)) {
      actions.scheduleStep(POLL_INTERVAL_MILLIS, this::emptyMemberDisks);
      return;
    }
    List<String> members = actions.listMembersFromLeader();
    List<String> laggingMembers = members.subList(3, 5);
    List<String> emptiedMembers = members.subList(random.nextInt(4) == 0 ? 0 : 1, 3);
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.isolate(laggingMembers);
    actions.scheduleStep(
        random.nextInt(300, 1500),
        () -> {
          run.recorder().incrementCount("excess_member_disk_losses");
          run.trace().accept("emptied the disks of " + emptiedMembers);
          emptiedMembers.forEach(this::removeDisk);
          discardDisksAfterRecovery();
          actions.healNodes(emptiedMembers);
          if (random.nextInt(3) == 0) {
            actions.isolateNodes(members.subList(0, 1));
          } else {
            members.subList(1, 3).forEach(name -> cutAfterJoining(name, members.getFirst()));
          }
        });
  }

  /** An empty member hears the leader just long enough to join the group, and may then restart. */
  private void cutAfterJoining(String name, String leader) {
    SimulatedNode node = actions.getNode(name);
    if (!node.isRunning() || !RaftGroup.hasGroup(node.getDisk())) {
      actions.scheduleStep(1, () -> cutAfterJoining(name, leader));
      return;
    }
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.cut(name, leader);
    actions.scheduleStep(random.nextInt(2000, 8000), () -> network.heal(name, leader));
    if (random.nextBoolean()) {
      node.crash();
      actions.repairNode(node);
    }
  }

  /**
   * Gives a group that stays stopped its disks back, as if their volumes had only been unmounted.
   * The run can then end like any other, with every reported verdict checked.
   */
  void scheduleRecovery() {
    run.scheduleTask(
        RECOVERY_TIMEOUT_MILLIS,
        () -> {
          if (!removedDisks.isEmpty()) {
            run.recorder().incrementCount("stopped_groups");
            run.trace().accept("returned the disks of " + removedDisks.keySet());
            removedDisks.forEach(
                (name, disk) -> {
                  SimulatedNode node = actions.getNode(name);
                  node.crash();
                  node.getDisk().restoreFrom(disk);
                  actions.repairNode(node);
                });
          }
        });
  }

  /** Once an emptied member has taken part again, its old disk would be a rollback. */
  private void discardDisksAfterRecovery() {
    if (removedDisks.keySet().stream().anyMatch(cluster::isReady)) {
      removedDisks.clear();
    } else {
      run.scheduleTask(POLL_INTERVAL_MILLIS, this::discardDisksAfterRecovery);
    }
  }

  private void removeDisk(String name) {
    SimulatedNode node = actions.getNode(name);
    node.crash();
    removedDisks.put(name, node.getDisk().copy());
    node.getDisk().wipe();
    actions.repairNode(node);
  }
}
