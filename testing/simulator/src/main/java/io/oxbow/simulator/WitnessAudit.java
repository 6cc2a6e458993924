package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.witness.WitnessStatus;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Checks {@link Check#WITNESSED_BEFORE_EXECUTION} against the witnesses' own status: a member has
 * executed only entries that two of them have synced, unless it marks their CSNs as unprotected.
 * Even that takes a suspension by the operator, or witnesses that are being added. Verdicts, feeds,
 * reads and backups all come from executed state. An exact restore keeps the indexes.
 */
final class WitnessAudit implements Participant {
  private static final int MAX_POLL_INTERVAL_MILLIS = 20;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final BooleanSupplier hasSuspended;

  /** The highest entry that each witness has ever had on its disk. */
  private final long[] syncedIndexes = new long[SimulatedCluster.WITNESSES.size()];

  private final NavigableMap<Long, Long> csnsByIndex = new TreeMap<>();
  private boolean hasStarted;
  private boolean isAdding;
  private boolean hasFailed;

  WitnessAudit(RunContext run, BooleanSupplier hasSuspended, boolean isAdding) {
    this.run = run;
    this.cluster = run.cluster();
    this.hasSuspended = hasSuspended;
    this.isAdding = isAdding;
    poll();
  }

  /** Returns the highest entry that any witness has ever synced. */
  long recordSyncedIndexes() {
    for (int index = 0; index < syncedIndexes.length; index++) {
      WitnessStatus status = cluster.findWitnessStatus(SimulatedCluster.WITNESSES.get(index));
      if (status != null) {
        syncedIndexes[index] = Math.max(syncedIndexes[index], status.lastIndex());
      }
    }
    return Arrays.stream(syncedIndexes).max().orElseThrow();
  }

  @Override
  public void stop() {}

  /** Returns whether every witness counts again, and no member marks anything as unprotected. */
  @Override
  public boolean isFinished() {
    return SimulatedCluster.WITNESSES.stream()
            .map(cluster::findWitnessStatus)
            .allMatch(status -> status != null && status.isReady())
        && cluster.getMemberNames().stream()
            .map(cluster::findService)
            .allMatch(member -> member != null && isProtected(member.getStatus()));
  }

  @Override
  public String toString() {
    return "the witnesses "
        + SimulatedCluster.WITNESSES.stream().map(cluster::findWitnessStatus).toList();
  }

  private void poll() {
    var _ = recordSyncedIndexes();
    long witnessedIndex = Arrays.stream(syncedIndexes).sorted().toArray()[1];
    isAdding = isAdding && !(hasStarted && haveAllSeenProtection());
    for (String name : cluster.getMemberNames()) {
      NodeService member = cluster.findService(name);
      if (member != null && !hasFailed) {
        checkMember(name, member.getStatus(), witnessedIndex);
      }
    }
    run.scheduleTask(run.getRandom().nextInt(1, MAX_POLL_INTERVAL_MILLIS), this::poll);
  }

  /** A member that has just started reports protection before it has heard from a leader. */
  private boolean haveAllSeenProtection() {
    return cluster.getMemberNames().stream()
        .map(cluster::findService)
        .allMatch(
            member ->
                member != null
                    && isProtected(member.getStatus())
                    && getNumber(getDetails(member.getStatus(), "protection"), "witnessed_index")
                        > 0);
  }

  private void checkMember(String name, NodeStatus status, long witnessedIndex) {
    Map<?, ?> protection = getDetails(status, "protection");
    if ("fenced".equals(protection.get("state"))) {
      reportViolation(name + " is fenced without a restore: " + protection);
    }
    // A fleet that adds its witnesses while it runs is protected once they have caught up.
    hasStarted |= getNumber(protection, "witnessed_index") > 0;
    long appliedIndex = getNumber(getDetails(status, "group"), "applied_index");
    csnsByIndex.put(appliedIndex, status.csn());
    if (!hasStarted || appliedIndex <= witnessedIndex) {
      return;
    }
    run.recorder().incrementCount("unprotected_observations");
    long maxCsn = Objects.requireNonNull(csnsByIndex.ceilingEntry(witnessedIndex)).getValue();
    if (!(isAdding || hasSuspended.getAsBoolean())
        || !(protection.get("unprotected_after_csn") instanceof Long afterCsn)
        || afterCsn > maxCsn) {
      reportViolation(
          "%s has executed entry %d, but two witnesses have only synced entry %d, with a CSN of at most %d: %s"
              .formatted(name, appliedIndex, witnessedIndex, maxCsn, protection));
    }
  }

  private void reportViolation(String message) {
    hasFailed = true;
    run.recorder().addViolation(Check.WITNESSED_BEFORE_EXECUTION, message);
  }

  static boolean isProtected(NodeStatus status) {
    Map<?, ?> protection = getDetails(status, "protection");
    return "protected".equals(protection.get("state"))
        && !protection.containsKey("unprotected_after_csn");
  }

  static Map<?, ?> getDetails(NodeStatus status, String name) {
    return (Map<?, ?>) Objects.requireNonNull(status.details().get(name));
  }

  private static long getNumber(Map<?, ?> fields, String name) {
    return (Long) Objects.requireNonNull(fields.get(name));
  }
}
