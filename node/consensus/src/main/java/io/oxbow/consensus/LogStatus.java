package io.oxbow.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of the group.
 *
 * @param historyId the id that the group was created with; 0 until this member has joined it
 * @param leader null while no leader is known
 * @param learners members that receive the log and do not vote yet
 * @param silentMembers those from which a quorum has received nothing for half a leader timeout
 * @param laggingPeers the members whose execution is a few heartbeats behind this one's, or unknown
 * @param firstIndex the first entry that is retained on disk
 * @param retainedBytes the size of the log on disk
 */
public record LogStatus(
    Phase phase,
    long historyId,
    long term,
    @Nullable String leader,
    List<String> voters,
    List<String> learners,
    List<String> silentMembers,
    List<String> laggingPeers,
    long firstIndex,
    long lastIndex,
    long commitIndex,
    long deliveredIndex,
    long retainedBytes) {

  /** A member's progress from its start to full service. */
  public enum Phase {
    /** The disk is empty, and no peer has named a group yet. */
    AWAITING_GROUP,
    /** The group was created on this disk, and not every other founder runs with an empty one. */
    FOUNDING,
    /** The restart rule still needs reports from other members. */
    AWAITING_REPORTS,
    /** Far behind or without state, and downloading a checkpoint. */
    FETCHING_CHECKPOINT,
    /** Voting, and not yet delivered everything that was committed before the start. */
    CATCHING_UP,
    ACTIVE,
    /** Replaced by another member. */
    REMOVED,
    /** The whole group has stopped for good; see {@link Protection#fenceReason}. */
    FENCED
  }
}
