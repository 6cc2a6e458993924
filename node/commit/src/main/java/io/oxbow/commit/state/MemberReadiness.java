package io.oxbow.commit.state;

import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.MemberHealth;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Histories;

/**
 * A member serves nothing until it has executed what had committed before it started, because its
 * disk may be old. Afterwards, readiness follows its progress. Any thread may use it.
 */
public final class MemberReadiness {
  private final ReplicatedLog log;
  private final CommitState state;
  private volatile long readyIndex = Long.MAX_VALUE;

  public MemberReadiness(ReplicatedLog log, CommitState state) {
    this.log = log;
    this.state = state;
  }

  /** Returns whether the member keeps up with a group that commits, and so may feed sites. */
  public boolean isReady() {
    return hasCaughtUp() && log.getHealth() == MemberHealth.HEALTHY;
  }

  /**
   * A member without a quorum still answers from its state, since no other may have a later one.
   */
  public boolean acceptsRequests() {
    MemberHealth health = log.getHealth();
    return hasCaughtUp() && (health == MemberHealth.HEALTHY || health == MemberHealth.NO_QUORUM);
  }

  /** Returns the id of the history that {@code applied} is in, or 0 before the group is known. */
  public long getHistoryId(AppliedState applied) {
    return applied.catalog().getRestores().getHistoryId(log.getStatus().historyId());
  }

  /**
   * Returns the id of the history that the latest override of the restart rule requires, or 0 if
   * {@code applied} includes its start record. The last generation has no successor.
   */
  public long findUnstartedHistoryId(AppliedState applied) {
    int overrideId = log.getOverrideId();
    if (overrideId == 0 || Histories.getGeneration(applied.csn()) == Histories.MAX_GENERATION) {
      return 0;
    }
    long historyId = Histories.deriveHistoryId(log.getStatus().historyId(), overrideId);
    return applied.catalog().getRestores().hasStarted(historyId) ? 0 : historyId;
  }

  private boolean hasCaughtUp() {
    if (readyIndex == Long.MAX_VALUE && log.isCaughtUp()) {
      readyIndex = log.getStatus().deliveredIndex();
    }
    LogStatus.Phase phase = log.getStatus().phase();
    // A new group has no feature version until its first write.
    return state.getApplied().csn() > 0
        && state.getApplied().index() >= readyIndex
        && findUnstartedHistoryId(state.getApplied()) == 0
        && phase != LogStatus.Phase.REMOVED
        && phase != LogStatus.Phase.FENCED;
  }
}
