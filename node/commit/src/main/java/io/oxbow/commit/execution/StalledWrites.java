package io.oxbow.commit.execution;

import io.oxbow.commit.execution.LegacyRecovery.RecoveredWrite;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.replication.LegacyReportCodec;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.wire.RecoveryTotals;
import io.oxbow.replication.wire.ReplayRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The replica sets and partitions of the writes that a round has left staged. Later writes may have
 * read their effects, and so stay staged too. Owned by one pass of a replay step.
 */
final class StalledWrites {
  private final Set<String> replicaSets;

  /** Only of writes that wait for another set, whose own reports may be complete. */
  private final Set<String> partitions;

  StalledWrites(ReplayRules rules) {
    replicaSets = new TreeSet<>(rules.getStalledReplicaSetsList());
    partitions = new TreeSet<>(rules.getStalledPartitionsList());
  }

  boolean blocksWrite(RecoveredWrite write) {
    return replicaSets.contains(write.getReportingSet()) || sharesPartition(write);
  }

  void addWrite(RecoveredWrite write) {
    replicaSets.add(write.getReportingSet());
    if (write.report().getFollowsOtherSet()
        || LegacyReportCodec.followsAnotherCopy(write.report())
        || sharesPartition(write)) {
      partitions.addAll(listPartitions(write));
    }
  }

  void storeInTotals(RecoveryTotals.Builder totals) {
    totals.clearStalledReplicaSets().addAllStalledReplicaSets(replicaSets);
    totals.clearStalledPartitions().addAllStalledPartitions(partitions);
  }

  private boolean sharesPartition(RecoveredWrite write) {
    return !Collections.disjoint(partitions, listPartitions(write));
  }

  /** Includes the set's own partition, which all of its writes thus share. */
  private static List<String> listPartitions(RecoveredWrite write) {
    List<String> used = new ArrayList<>();
    Verdict previous = write.previousVerdict();
    if (previous != null
        && previous.outcome() != Outcome.CONFLICT
        && previous.partitions() != null) {
      used.addAll(previous.partitions());
    }
    used.add(Catalog.getSetPartition(write.getReportingSet()));
    return used;
  }
}
