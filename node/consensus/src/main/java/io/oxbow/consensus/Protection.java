package io.oxbow.consensus;

import io.oxbow.witness.WitnessProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of whether the loss of the whole group would lose a verdict.
 *
 * @param isLeader whether this member leads in Raft, which it also does behind a closed gate
 * @param witnessedIndex the last entry that two witnesses are known to have synced
 * @param hasBackup at the leader: a witness or the log shows that the fleet has had a backup
 * @param needsBackup at the leader: a witness lacks entries that follow the newest backup, or is
 *     nearly full
 * @param isCatchingUp at the leader: the witnesses have just begun to catch up with an unprotected
 *     group, so backlog should wait
 * @param witnesses empty except at the leader
 * @param fenceReason null unless the group is fenced
 */
public record Protection(
    State state,
    boolean isLeader,
    long witnessedIndex,
    boolean hasBackup,
    boolean needsBackup,
    boolean isCatchingUp,
    List<WitnessProgress> witnesses,
    @Nullable String fenceReason) {
  /** Whether entries wait for the witnesses. */
  public enum State {
    NO_WITNESSES,
    /** Entries are executed only once two witnesses have synced them. */
    PROTECTED,
    /** Entries and read indexes wait, because two witnesses do not answer or sync. */
    WAITING,
    /**
     * The witnesses have not caught up since a suspension or their addition, or two of them lack
     * entries that follow the newest backup.
     */
    UNPROTECTED,
    /** The group has been replaced or has lost entries, and never executes another. */
    FENCED
  }

  /** Returns whether this member leads, but may be unable to become ready without the witnesses. */
  public boolean isWaitingLeader() {
    return isLeader && state == State.WAITING;
  }
}
