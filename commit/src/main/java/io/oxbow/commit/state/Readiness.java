package io.oxbow.commit.state;

import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.ReplicatedLog;

/**
 * A member serves nothing until it has executed what had committed before it started, because its
 * disk may be old. Any thread may use it.
 */
public final class Readiness {
  private final ReplicatedLog log;
  private final CommitState state;
  private volatile long readyIndex = Long.MAX_VALUE;

  public Readiness(ReplicatedLog log, CommitState state) {
    this.log = log;
    this.state = state;
  }

  public boolean isReady() {
    if (readyIndex == Long.MAX_VALUE && log.isCaughtUp()) {
      readyIndex = log.getStatus().deliveredIndex();
    }
    return state.getApplied().index() >= readyIndex
        && log.getStatus().phase() != LogStatus.Phase.REMOVED;
  }
}
