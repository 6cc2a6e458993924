package io.oxbow.simulator;

import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.witness.WitnessStatus;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Injects faults at the witnesses, beside those of the {@link FaultInjector}. Any number may be
 * down at once, but only one at a time loses its disk.
 */
final class WitnessFaults implements Participant {
  private enum Kind {
    KILL,
    POWER_LOSS,
    POWER_LOSS_DURING_IO,
    TWO_POWER_LOSSES,
    PAUSE,
    CUT,
    CUT_FROM_LEADER,
    SLOW_DISK,
    BLOCKED_DISK,
    SYNC_ERROR,
    FULL_DISK,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGE
  }

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final FaultActions actions;
  private final WitnessAudit audit;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.TWO_POWER_LOSSES));
  private final Map<String, SimulatedDisk> oldDisks = new HashMap<>();
  private final int meanGapMillis;

  /** Every witness must be intact beyond this entry before another may lose its disk. */
  private long indexAtDiskLoss;

  private boolean isRestoring;

  WitnessFaults(RunContext run, WitnessAudit audit) {
    this.run = run;
    this.cluster = run.cluster();
    this.network = cluster.getSimulation().getNetwork();
    this.random = run.getRandom();
    this.actions = new FaultActions(run);
    this.audit = audit;
    for (Kind kind : Kind.values()) {
      if (random.nextBoolean()) {
        kinds.add(kind);
      }
    }
    meanGapMillis = random.nextInt(1000, 6000);
    for (String name : SimulatedCluster.WITNESSES) {
      SimulatedNode node = actions.getNode(name);
      node.setFailureHandler(failure -> handleFailure(node, failure));
      actions.scheduleStep(random.nextInt(5000), () -> oldDisks.put(name, node.getDisk().copy()));
    }
    scheduleNextFault();
  }

  @Override
  public void stop() {
    actions.stop();
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  boolean haveAllRecovered() {
    return SimulatedCluster.WITNESSES.stream().allMatch(this::hasRecovered);
  }

  /** Only a leader detects an old disk, so while the group is lost, disks are only emptied. */
  void setRestoring(boolean isRestoring) {
    this.isRestoring = isRestoring;
  }

  private void scheduleNextFault() {
    actions.scheduleStep(
        random.nextInt(2 * meanGapMillis),
        () -> {
          injectFault(run.drawElement(kinds), random.nextInt(SimulatedCluster.WITNESSES.size()));
          scheduleNextFault();
        });
  }

  private void injectFault(Kind kind, int witnessIndex) {
    List<String> names = SimulatedCluster.WITNESSES;
    String name = names.get(witnessIndex);
    SimulatedNode node = actions.getNode(name);
    run.trace().accept("witness fault " + kind + " " + name);
    run.recorder().incrementCount("fault_witness_" + kind.name().toLowerCase(Locale.ROOT));
    switch (kind) {
      case KILL -> {
        node.kill();
        actions.scheduleNodeRepair(node);
      }
      case POWER_LOSS -> actions.cutPower(node);
      case POWER_LOSS_DURING_IO -> {
        node.getDisk().crashAfterOperations(random.nextInt(1, 30));
        actions.scheduleNodeRepair(node);
      }
      case TWO_POWER_LOSSES -> {
        actions.cutPower(node);
        actions.cutPower(actions.getNode(names.get((witnessIndex + 1) % names.size())));
      }
      case PAUSE -> {
        node.pause();
        actions.scheduleNodeRepair(node);
      }
      case CUT -> actions.isolateNodes(List.of(name));
      case CUT_FROM_LEADER -> {
        String leader = actions.findLeader().getName();
        network.cutOneWay(name, leader);
        actions.scheduleRepair(name, () -> network.heal(name, leader));
      }
      case SLOW_DISK -> {
        node.setBackgroundDelayMillis(random.nextInt(5, 300));
        actions.scheduleRepair(name, () -> node.setBackgroundDelayMillis(0));
      }
      case BLOCKED_DISK -> {
        node.setDiskBlocked(true);
        actions.scheduleRepair(name, () -> node.setDiskBlocked(false));
      }
      case SYNC_ERROR -> {
        node.getDisk().failNextSync();
        actions.scheduleNodeRepair(node);
      }
      case FULL_DISK -> {
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes("") + random.nextInt(4096));
        actions.scheduleNodeRepair(node);
      }
      case EMPTY_DISK -> loseDisk(node, () -> node.getDisk().wipe());
      case OLD_DISK -> {
        SimulatedDisk old = oldDisks.get(name);
        if (old != null && !isRestoring) {
          loseDisk(node, () -> node.getDisk().restoreFrom(old));
        }
      }
      case DAMAGE ->
          loseDisk(
              node,
              () -> {
                // Damage to an old segment may stay undetected, so it is the run's last disk loss.
                indexAtDiskLoss = Long.MAX_VALUE;
                run.trace().accept("damaged " + node.getDisk().flipRandomBit("witness-"));
              });
    }
  }

  private void loseDisk(SimulatedNode node, Runnable loss) {
    if (haveAllRecovered()) {
      indexAtDiskLoss = audit.recordSyncedIndexes();
      actions.cutPower(node);
      loss.run();
      run.recorder().incrementCount("witness_disk_losses");
    }
  }

  private boolean hasRecovered(String name) {
    WitnessStatus status = cluster.findWitnessStatus(name);
    return actions.getNode(name).isRunning()
        && status != null
        && status.isIntact()
        && status.lastIndex() > indexAtDiskLoss;
  }

  private void handleFailure(SimulatedNode node, Throwable failure) {
    run.trace().accept(node.getName() + " stopped: " + failure);
    if (failure instanceof DamagedDataException && kinds.contains(Kind.DAMAGE)) {
      try {
        DamageMarker.recordFailure(node.getDisk(), failure);
      } catch (SimulatedCrash e) {
        run.trace().accept(node.getName() + " lost power while it wrote its damage marker");
      }
    } else if (!(failure instanceof UncheckedIOException)) {
      throw new AssertionError(node.getName() + " stopped: " + failure, failure);
    }
    run.scheduleTask(random.nextInt(10, 1000), () -> actions.repairNode(node));
  }
}
