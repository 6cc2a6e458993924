package io.oxbow.consensus;

import io.oxbow.consensus.wire.Gate;
import io.oxbow.witness.WitnessProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits delivery to the <i>released</i> entries: those that two witnesses have synced, or that
 * were committed while protection was suspended. Both indexes state facts about committed entries,
 * so they only grow, and hold across terms. A restarted member learns them again from a leader.
 * Owned by the Raft loop.
 */
final class WitnessGate {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessGate.class);
  private static final long PROTECTED = Long.MAX_VALUE;
  private static final long UNANNOUNCED = -1;

  private final MemberContext context;
  private final MetadataFile metadata;

  /** As the latest leader says. Before that, whether anything at this member suggests witnesses. */
  private boolean hasWitnesses;

  private boolean hasLeaderDeniedWitnesses;
  private Gate latestDecision = Gate.getDefaultInstance();

  private long releasedIndex;
  private long witnessedIndex;
  private long announcedIndex = UNANNOUNCED;

  WitnessGate(MemberContext context, MetadataFile metadata, boolean hasLoggedWitnesses) {
    this.context = context;
    this.metadata = metadata;
    this.hasWitnesses =
        hasLoggedWitnesses || isFounded() || !context.witnesses().getTopology().names().isEmpty();
  }

  /** Returns whether the latest leader has said that the group has no witnesses. */
  boolean hasLeaderDeniedWitnesses() {
    return hasLeaderDeniedWitnesses;
  }

  /** Returns whether the latest leader has said that it has no link to two witnesses. */
  boolean isLeaderDisconnected() {
    return latestDecision.getIsDisconnected();
  }

  /** Returns whether the latest leader has said that two witnesses answer it only slowly. */
  boolean isLeaderSlow() {
    return latestDecision.getIsSlow();
  }

  /** Returns whether the latest leader has said that it waits for the witnesses. */
  boolean isWaiting() {
    return latestDecision.getIsWaiting();
  }

  /** Returns whether the latest leader has said that no backup reaches two witnesses' logs. */
  boolean hasHole() {
    return latestDecision.getHasHole();
  }

  /** Returns the id of the latest override of the restart rule, or 0. */
  int getOverrideId() {
    return metadata.getContent().getRuleOverride().getId();
  }

  long getWitnessedIndex() {
    return witnessedIndex;
  }

  private boolean isUnprotected() {
    return releasedIndex > witnessedIndex;
  }

  /** Returns whether the group has had two intact witnesses since it got any. */
  boolean isFounded() {
    return metadata.getContent().getHasFoundedWitnesses();
  }

  void setFounded(boolean isFounded) {
    if (isFounded != isFounded()) {
      metadata.update(content -> content.setHasFoundedWitnesses(isFounded));
    }
  }

  /** Returns null unless the group is fenced. */
  @Nullable String getFenceReason() {
    String reason = metadata.getContent().getFenceReason();
    return reason.isEmpty() ? null : reason;
  }

  boolean isFenced() {
    return getFenceReason() != null;
  }

  /** Stops this member for good. Its reports stop the others. */
  void fence(String reason) {
    if (!isFenced()) {
      LOG.error("{} stops serving, because its group is fenced: {}", context.name(), reason);
      metadata.update(content -> content.setFenceReason(reason));
    }
  }

  /** Takes the leader's decision; null means that the fleet has no witnesses. */
  void recordDecision(@Nullable Gate gate) {
    hasWitnesses = gate != null;
    hasLeaderDeniedWitnesses = gate == null;
    latestDecision = gate == null ? Gate.getDefaultInstance() : gate;
    if (gate == null) {
      setFounded(false);
    } else {
      releasedIndex = Math.max(releasedIndex, gate.getReleasedIndex());
      witnessedIndex = Math.max(witnessedIndex, gate.getWitnessedIndex());
      setFounded(isFounded() || gate.getIsFounded());
    }
  }

  /** Returns what a leader with witnesses tells its followers. */
  Gate describeDecision() {
    return latestDecision.toBuilder()
        .setReleasedIndex(releasedIndex)
        .setWitnessedIndex(witnessedIndex)
        .setIsFounded(isFounded())
        .build();
  }

  /**
   * Returns the last entry that may be delivered. The state machine is first told whether that is
   * protected, which a state from before this start is only once the witnesses have reached it.
   */
  long releaseEntries(long commitIndex, long deliveredIndex) {
    if (isFenced()) {
      return 0;
    }
    if (!hasWitnesses) {
      releasedIndex = Math.max(releasedIndex, commitIndex);
      announceProtection(PROTECTED);
    } else if (isUnprotected()) {
      announceProtection(witnessedIndex);
    } else if (witnessedIndex >= Math.max(1, deliveredIndex)) {
      announceProtection(PROTECTED);
    }
    return Math.min(commitIndex, releasedIndex);
  }

  /**
   * Precedes the installation of a checkpoint at {@code index}. Its sender has executed that entry,
   * perhaps after a release that has not reached this member.
   */
  void releaseCheckpoint(long index, long deliveredIndex) {
    releasedIndex = Math.max(releasedIndex, index);
    var _ = releaseEntries(index, deliveredIndex);
  }

  /** Returns the last index that can be truncated from a log of {@code logBytes}. */
  long getTruncationLimit(long logBytes) {
    long excessBytes = logBytes - context.settings().retentionBytes();
    boolean exceedsQuota =
        hasWitnesses
            && excessBytes > 0
            && (excessBytes > context.settings().gate().maxRetainedBytes()
                || excessBytes > context.disk().getFreeBytes());
    return hasWitnesses && !exceedsQuota ? witnessedIndex : Long.MAX_VALUE;
  }

  /** Returns the view of a member that does not lead. */
  Protection describeProtection() {
    return describeProtection(false, false, false, false, List.of());
  }

  Protection describeProtection(
      boolean isLeader,
      boolean hasBackup,
      boolean needsBackup,
      boolean isCatchingUp,
      List<WitnessProgress> witnesses) {
    Protection.State state;
    if (isFenced()) {
      state = Protection.State.FENCED;
    } else if (!hasWitnesses) {
      state = Protection.State.NO_WITNESSES;
    } else if (isWaiting()) {
      state = Protection.State.WAITING;
    } else {
      state =
          isUnprotected() || latestDecision.getIsSuspended() || hasHole()
              ? Protection.State.UNPROTECTED
              : Protection.State.PROTECTED;
    }
    return new Protection(
        state,
        isLeader,
        witnessedIndex,
        hasBackup,
        needsBackup,
        isCatchingUp,
        witnesses,
        getFenceReason());
  }

  private void announceProtection(long index) {
    if (index != announcedIndex) {
      announcedIndex = index;
      WitnessContext witnesses = context.witnesses();
      context
          .listenerLoop()
          .execute(
              index == PROTECTED ? witnesses::onProtected : () -> witnesses.onUnprotected(index));
    }
  }
}
