package io.oxbow.commit.state;

import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.MemberHealth;
import io.oxbow.consensus.ReplicatedLog;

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

  private boolean hasCaughtUp() {
    if (readyIndex == Long.MAX_VALUE && log.isCaughtUp()) {
      readyIndex = log.getStatus().deliveredIndex();
    }
    LogStatus.Phase phase = log.getStatus().phase();
    // A new group has no feature version until its first write.
    return state.getApplied().csn() > 0
        && state.getApplied().index() >= readyIndex
        && phase != LogStatus.Phase.REMOVED
        && phase != LogStatus.Phase.FENCED;
  }
}
