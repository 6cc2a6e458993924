package io.oxbow.consensus;

import io.oxbow.consensus.wire.Group;
import io.oxbow.consensus.wire.WitnessPolicy;
import io.oxbow.consensus.wire.WitnessPolicy.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for the leader of one term which witnesses the group has, and whether it waits for them.
 * That {@link WitnessPolicy} is an entry of the log. It is never delivered, so it takes effect
 * behind a closed gate: a stricter one when it is appended, and a weaker one when it is committed.
 *
 * <p>Release 0.7.0 cannot read such an entry. Until the fleet is finalized, the policy therefore
 * holds for one term only. Owned by the Raft loop.
 */
final class PolicyMaintainer {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyMaintainer.class);

  private final MemberContext context;
  private final RaftCore core;
  private final EntryLog log;
  private final int overrideId;
  private final boolean isNewGroup;
  private final List<CompletableFuture<Boolean>> suspensionResults = new ArrayList<>();

  /** Applies to the part of the log that precedes its first policy. */
  private WitnessPolicy termPolicy;

  private WitnessTopology topology;
  private boolean isSuspensionRequested;

  /** The last index when the policy last changed, or the first index of the term. */
  private long changeIndex;

  PolicyMaintainer(
      MemberContext context, Group group, RaftCore core, EntryLog log, WitnessGate gate) {
    this.context = context;
    this.core = core;
    this.log = log;
    overrideId = gate.getOverrideId();
    topology = context.witnesses().getTopology();
    changeIndex = log.getLastIndex();
    boolean isUnused = log.getBaseIndex() == group.getBaseIndex() && !log.hasHeldCommand();
    isNewGroup = isUnused && group.getBaseIndex() == 0;
    boolean hasWitnesses =
        gate.isFounded()
            || (isUnused && !group.getLineage().isEmpty())
            || (!topology.names().isEmpty() && !gate.hasLeaderDeniedWitnesses());
    termPolicy =
        WitnessPolicy.newBuilder().setMode(hasWitnesses ? Mode.REQUIRED : Mode.NONE).build();
  }

  /** Returns false for a log whose only policy records a backup. */
  static boolean hasLoggedWitnesses(EntryLog log) {
    WitnessPolicy policy = log.findPolicy(log.getLastIndex());
    return policy != null && !policy.equals(WitnessPolicy.newBuilder().setHasBackup(true).build());
  }

  boolean hasWitnesses() {
    return getLatest().getMode() != Mode.NONE || getCommitted().getMode() != Mode.NONE;
  }

  boolean requiresWitnesses() {
    return getLatest().getMode() == Mode.REQUIRED || getCommitted().getMode() == Mode.REQUIRED;
  }

  /** Returns whether this leader or a successor may release entries without witnesses. */
  boolean isSuspended() {
    return getCommitted().getMode() != Mode.REQUIRED;
  }

  long getChangeIndex() {
    return changeIndex;
  }

  /** Returns the group's witnesses, some of which this member's topology may lack. */
  List<String> listWitnesses() {
    return getLatest().getWitnessesList();
  }

  /** Returns the group's witnesses whose addresses this member has. */
  List<String> listKnownWitnesses() {
    return listWitnesses().stream().filter(topology.names()::contains).toList();
  }

  /** Returns whether the group has recorded a backup while it had no witnesses. */
  boolean hasBackup() {
    return getLatest().getHasBackup();
  }

  void reloadTopology() {
    topology = context.witnesses().getTopology();
  }

  /** See {@link ReplicatedLog#suspendProtection}. */
  void suspendProtection(CompletableFuture<Boolean> result) {
    if (getLatest().getMode() == Mode.NONE) {
      result.completeExceptionally(new ConsensusException("the group has no witnesses"));
    } else {
      isSuspensionRequested = true;
      suspensionResults.add(result);
    }
  }

  /**
   * Changes the policy if a request, the topology or the witnesses' progress calls for that.
   *
   * @param haveWitnessesCaughtUp ends a suspension
   * @param hasBackup whether this member has seen a scheduled backup
   * @return whether it has changed the policy, or applied a request
   */
  boolean advance(boolean haveWitnessesCaughtUp, boolean hasBackup) {
    if (!isSuspensionRequested && core.getCommitIndex() >= changeIndex) {
      suspensionResults.forEach(result -> result.complete(isLogged()));
      suspensionResults.clear();
    }
    WitnessPolicy next = computeNextPolicy(haveWitnessesCaughtUp, hasBackup);
    boolean canAppend = isLogged() || isNewGroup || context.witnesses().permitsPolicyEntries();
    boolean isFirstEntry =
        canAppend && !isLogged() && (next.getWitnessesCount() > 0 || next.getHasBackup());
    if (next.equals(getLatest()) && !isFirstEntry && !isSuspensionRequested) {
      return false;
    }
    if (!canAppend) {
      termPolicy = next;
    } else if (!core.tryAppendPolicy(next)) {
      return false;
    }
    LOG.info("the witness policy is now {}, with {}", next.getMode(), next.getWitnessesList());
    isSuspensionRequested = false;
    changeIndex = log.getLastIndex();
    return true;
  }

  void close() {
    for (CompletableFuture<Boolean> result : suspensionResults) {
      result.completeExceptionally(
          new ConsensusException("the leader has changed meanwhile; repeat the command"));
    }
    suspensionResults.clear();
  }

  private WitnessPolicy computeNextPolicy(boolean haveWitnessesCaughtUp, boolean hasBackup) {
    WitnessPolicy latest = getLatest();
    WitnessPolicy.Builder next = latest.toBuilder();
    if (replacesWitnesses(latest)) {
      next.clearWitnesses()
          .addAllWitnesses(topology.names())
          .setTopologyRevision(topology.revision());
    }
    if (isSuspensionRequested || (latest.getMode() == Mode.NONE && next.getWitnessesCount() > 0)) {
      next.setMode(Mode.SUSPENDED).setOverrideId(overrideId);
      if (next.getWitnessesCount() == 0) {
        // This file may be outdated, so only a later one removes the witnesses.
        next.setTopologyRevision(topology.revision());
      }
    } else if (latest.getMode() == Mode.SUSPENDED) {
      if (haveWitnessesCaughtUp) {
        next.setMode(Mode.REQUIRED);
      } else if (topology.names().isEmpty() && topology.revision() > latest.getTopologyRevision()) {
        next.clear().setTopologyRevision(topology.revision());
      }
    }
    return next.setHasBackup(latest.getHasBackup() || (hasBackup && next.getMode() == Mode.NONE))
        .build();
  }

  private boolean replacesWitnesses(WitnessPolicy policy) {
    if (topology.names().isEmpty() || topology.names().equals(policy.getWitnessesList())) {
      return false;
    }
    if (!isLogged() || policy.getWitnessesCount() == 0) {
      return topology.revision() >= policy.getTopologyRevision();
    }
    return topology.revision() > policy.getTopologyRevision()
        && !Set.copyOf(topology.names()).equals(Set.copyOf(policy.getWitnessesList()));
  }

  private boolean isLogged() {
    return log.findPolicy(log.getLastIndex()) != null;
  }

  private WitnessPolicy getLatest() {
    return getPolicy(log.getLastIndex());
  }

  private WitnessPolicy getCommitted() {
    return getPolicy(core.getCommitIndex());
  }

  /** An override of the restart rule may have lost the entry that ended a suspension. */
  private WitnessPolicy getPolicy(long index) {
    WitnessPolicy policy = Objects.requireNonNullElse(log.findPolicy(index), termPolicy);
    return policy.getMode() == Mode.SUSPENDED && policy.getOverrideId() != overrideId
        ? policy.toBuilder().setMode(Mode.REQUIRED).build()
        : policy;
  }
}
