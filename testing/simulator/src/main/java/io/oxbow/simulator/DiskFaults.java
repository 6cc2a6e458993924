package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.snapshot.SiteCopy;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedDisk.Damage;
import io.oxbow.testkit.SimulatedNode;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Empties, rolls back, damages and fills disks within the fault bounds: one lost disk per site, and
 * one at a time in the commit group. It also acts as the supervisor of the nodes that stop for it.
 */
final class DiskFaults {
  private final RunContext run;
  private final FaultActions actions;
  private final RandomGenerator random;
  private final Map<String, SimulatedDisk> backups = new HashMap<>();
  private final Set<String> nodesWithIoFault = new HashSet<>();

  private final Set<String> damagedNodes = new HashSet<>();

  /** A disk of theirs from before a restore would belong to another group. */
  private final Set<String> restoredNodes = new HashSet<>();

  /** For each site that has lost a disk, whether it may lose another. */
  private final Map<String, BooleanSupplier> recoveryConditions = new HashMap<>();

  private int emptySiteDiskCount;

  DiskFaults(RunContext run, FaultActions actions) {
    this.run = run;
    this.actions = actions;
    this.random = run.getRandom();
    run.cluster().getNodes().forEach(this::superviseNode);
  }

  void superviseNode(SimulatedNode node) {
    node.setFailureHandler(cause -> handleFailure(node, cause));
    run.scheduleTask(
        random.nextInt(8000),
        () -> {
          // Restoring a damaged copy would be two faults counted as one.
          if (!damagedNodes.contains(node.getName()) && !restoredNodes.contains(node.getName())) {
            backups.put(node.getName(), node.getDisk().copy());
          }
        });
  }

  /**
   * Returns whether {@code site} may lose a disk. If so, it loses no other until {@code
   * hasRecovered}.
   */
  boolean tryReserveSite(String site, BooleanSupplier hasRecovered) {
    boolean isAvailable = recoveryConditions.getOrDefault(site, () -> true).getAsBoolean();
    if (isAvailable) {
      recoveryConditions.put(site, hasRecovered);
    }
    return isAvailable;
  }

  /** Forgets the earlier contents of a member's disk, whose group is being restored. */
  void recordRestore(SimulatedNode node) {
    restoredNodes.add(node.getName());
    backups.remove(node.getName());
    node.setFailureHandler(cause -> handleFailure(node, cause));
  }

  void emptyDisk(SimulatedNode node) {
    replaceDisk(node, null);
  }

  void rollBackDisk(SimulatedNode node) {
    replaceDisk(node, backups.get(node.getName()));
  }

  void damageFile(SimulatedNode node, Damage damage) {

    long repairCount = getRepairCount(node);
    if (!tryLoseDisk(node, () -> getRepairCount(node) > repairCount)) {
      return;
    }
    damagedNodes.add(node.getName());
    if (damage == Damage.TRUNCATION || damage == Damage.DELETION || random.nextBoolean()) {
      actions.cutPower(node);
    }
    run.trace().accept(damage + " in " + node.getDisk().damageRandomFile("", damage));
    run.recorder().incrementCount("damage_" + damage.name().toLowerCase(Locale.ROOT));
  }

  void failNextSync(SimulatedNode node) {
    node.getDisk().failNextSync();
    recordIoFault(node);
  }

  void fillDisk(SimulatedNode node) {
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes("") + random.nextInt(4096));
    recordIoFault(node);
  }

  private void recordIoFault(SimulatedNode node) {
    nodesWithIoFault.add(node.getName());
    actions.scheduleNodeRepair(node);
  }

  private void replaceDisk(SimulatedNode node, @Nullable SimulatedDisk backup) {
    if (tryLoseDisk(node, () -> true)) {
      actions.cutPower(node);
      if (backup == null) {
        node.getDisk().wipe();
        stageSiteCopy(node);
      } else {
        node.getDisk().restoreFrom(backup);
      }
    }
  }

  /** Every second empty disk of a site node gets a carried copy, from a member that may lag. */
  private void stageSiteCopy(SimulatedNode node) {
    if (FaultActions.isMember(node) || emptySiteDiskCount++ % 2 != 0) {
      return;
    }
    String memberName = run.cluster().getMemberNames().getFirst();
    if (run.cluster().findService(memberName) instanceof CommitNode member
        && run.cluster().isReady(memberName)) {
      SiteRecord site = member.getCatalog().getSite(node.getSite());
      if (site == null) {
        return;
      }
      SimulatedDisk carried = new SimulatedDisk(emptySiteDiskCount);
      try {
        var _ = member.readState(view -> SiteCopy.writeCopy(view, site, carried, _ -> {}));
      } catch (DamagedDataException e) {
        run.trace().accept("no site copy from " + memberName + ": " + e.getMessage());
        return;
      }
      // A fault that is armed on the node's own disk must meet the node, and not the admin.
      SimulatedDisk staged = new SimulatedDisk(emptySiteDiskCount);
      var _ = SiteCopy.stageCopy(carried, site.replicaSet(), staged);
      node.getDisk().restoreFrom(staged);
      run.recorder().incrementCount("carried_site_copies");
    }
  }

  private boolean tryLoseDisk(SimulatedNode node, BooleanSupplier isDetected) {
    if (!tryReserveSite(
        node.getSite(),
        () ->
            FaultActions.isMember(node)
                && isDetected.getAsBoolean()
                && run.cluster().isReady(node.getName()))) {
      return false;
    }
    run.recorder().recordDiskLoss(run.cluster().getReplicaSet(node.getSite()), 1);
    run.cluster().getCsnMonitor().recordDiskLoss(node.getName());
    run.recorder().incrementCount("disk_losses");
    run.trace().accept("disk loss at " + node.getName());
    return true;
  }

  private void handleFailure(SimulatedNode node, Throwable failure) {
    run.trace().accept(node.getName() + " stopped: " + failure);
    if (hasCause(failure, DamagedDataException.class) && damagedNodes.contains(node.getName())) {
      run.recorder().incrementCount("detected_damage");
      recordDamage(node, failure);
    } else if (!hasCause(failure, UncheckedIOException.class)
        || !nodesWithIoFault.contains(node.getName())) {
      throw new AssertionError(node.getName() + " stopped: " + failure, failure);
    }
    run.scheduleTask(random.nextInt(10, 1000), () -> actions.repairNode(node));
  }

  /** Does what the server does before it halts. */
  private void recordDamage(SimulatedNode node, Throwable failure) {
    try {
      DamageMarker.recordFailure(node.getDisk(), failure);
    } catch (SimulatedCrash e) {
      run.trace().accept(node.getName() + " lost power while it wrote its damage marker");
    }
  }

  private static long getRepairCount(SimulatedNode node) {
    return node.getMetrics().getCount("commit_repairs");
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
