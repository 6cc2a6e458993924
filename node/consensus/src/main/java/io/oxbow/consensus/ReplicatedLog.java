package io.oxbow.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One member's end of a totally ordered, durable log of opaque commands. {@code RaftGroup} creates
 * and opens it.
 *
 * <p>Any thread may call any method, and none blocks. Futures complete on the loop of the {@link
 * LogListener}, and fail with {@link ConsensusException}.
 */
public interface ReplicatedLog {
  /** The largest command. */
  int MAX_COMMAND_BYTES = 16 << 20;

  /**
   * Appends {@code commands}, which must not be modified afterwards, if this member still leads
   * {@code term}. The commands that one thread proposes in one term commit as a prefix, in call
   * order: one is lost only together with all later ones, and {@link LogListener#onLeaderChanged}
   * then follows. The caller bounds the bytes that it has proposed and not yet been delivered.
   *
   * @param term the argument of the last {@link LogListener#onLeaderReady}
   */
  void propose(long term, List<byte[]> commands);

  /**
   * Reports that the entries through {@code index} no longer occupy the state machine's queue.
   * Delivery pauses at {@link ConsensusSettings#maxUnacknowledgedBytes}, and resumes from disk.
   */
  void acknowledgeDelivery(long index);

  /**
   * Reports that the state machine survives a power loss through {@code index}. Only such entries
   * are truncated, once they exceed the retention settings.
   */
  void markStateDurable(long index);

  /**
   * Reports whether the caller's link for forwarding proposals to the leader has a long round trip.
   * While it has, the other members test the links of both ends.
   */
  void setForwardingDelayed(boolean isDelayed);

  /**
   * Ends {@code term} if this member leads it and a quorum of the others can succeed it. The member
   * then counts as lagging for a while, so that another wins the election.
   *
   * @param successor the member that may stand for election first; empty for any
   */
  void resignLeadership(long term, String successor, String reason);

  /**
   * Returns an index that is at least that of every entry committed before this call. A read is
   * linearizable once the state machine has applied that index. Any member may call this. A group
   * that requires its witnesses answers only if two of them confirm that it is not replaced.
   */
  CompletableFuture<Long> requestReadIndex();

  /**
   * Returns whether the restart rule has admitted this member, and it has been delivered every
   * entry that was committed before it started. Once true, it stays true.
   */
  boolean isCaughtUp();

  /** Returns a recent status. */
  LogStatus getStatus();

  /** Returns the health as of the last heartbeat interval. */
  MemberHealth getHealth();

  /**
   * Returns the latest time that the wall clocks of a majority of the voters had reached at the
   * last heartbeat, or 0 without their recent reports. A minority of wrong clocks cannot advance
   * it.
   */
  long getQuorumWallClockMillis();

  /**
   * On the leader, adds {@code newMember}, waits until it has caught up, makes it a voter and
   * removes {@code oldMember}. Calling it again resumes a replacement that failed midway. It fails
   * if {@code newMember} is silent for ten leader timeouts.
   */
  CompletableFuture<Void> replaceMember(String oldMember, String newMember);

  /**
   * The operator's assertion that this member's disk is neither old nor empty, so that it may vote
   * without the reports that the restart rule requires. A wrong assertion can lose committed
   * entries. It fails if the member is already admitted, or knows that it has lost its log.
   */
  CompletableFuture<Void> overrideRestartRule();

  /**
   * Returns the random id of the latest override at any member, or 0. A member knows it before it
   * is delivered an entry, or is ready to lead a term, that depends on the override.
   */
  int getOverrideId();

  /** Returns the state of the witnesses' gate as of the last heartbeat interval. */
  Protection getProtection();

  /**
   * Reports the applied indexes of the oldest and the newest verified backup that are retained, or
   * 0 without any. While this member leads, witnesses may delete entries through the oldest.
   */
  void reportBackups(long oldestIndex, long newestIndex);

  /**
   * On the leader, the operator's assertion that no restore has replaced this group. Witnesses with
   * new disks then count once they have caught up, although no other witness vouches for them.
   */
  CompletableFuture<Void> foundWitnesses();

  /**
   * On the leader, the operator's decision to release entries without the witnesses. It ends once
   * two of them have caught up, or at an override of the restart rule. No member has to be ready.
   *
   * @return whether the decision is in the log; otherwise it also ends with this leader's term
   */
  CompletableFuture<Boolean> suspendProtection();

  /** Closes the links and files. No listener call starts after the future completes. */
  CompletableFuture<Void> close();
}
