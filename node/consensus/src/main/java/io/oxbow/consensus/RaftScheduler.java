package io.oxbow.consensus;

import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/**
 * Runs MicroRaft on the Raft loop, and scales its time. MicroRaft's timeouts are whole seconds, so
 * one of its seconds is made to last one heartbeat interval.
 */
final class RaftScheduler extends Clock implements RaftNodeExecutor {
  private static final long MILLIS_PER_SECOND = 1_000;

  /** MicroRaft takes time 0 for "no heartbeat yet", so its clock starts well after that. */
  private static final long START_MILLIS = 3_600 * MILLIS_PER_SECOND;

  private static final int MAX_ELECTION_TIMEOUT_DOUBLINGS = 3;

  private final MemberContext context;
  private final Runnable afterTimer;
  private long originMillis;

  /** The terms in which this member has been a candidate since it last knew a leader. */
  private int candidacyCount;

  private boolean closed;

  RaftScheduler(MemberContext context, Runnable afterTimer) {
    this.context = context;
    this.afterTimer = afterTimer;
    this.originMillis = context.getMonotonicMillis();
  }

  /**
   * Runs {@code task} at once, since every caller is on the Raft loop. Nothing can therefore come
   * between the restart rule's check of a message and its handling.
   */
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /** Drops the task that syncs on the Raft loop; {@link RaftCore#reportSynced} replaces it. */
  @Override
  public void submit(Runnable task) {
    if (!RaftCore.isFlushTask(task)) {
      schedule(task, 0, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Adds up to half of the delay as jitter, which separates rival candidates. Drops the task that
   * ends a follower's backoff, which turns MicroRaft's sender off in favour of {@link LogSender}.
   * Doubles the timeout of each further candidacy, since votes that wait for a busy disk would
   * otherwise always arrive a term late.
   */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (RaftCore.isBackoffResetTask(task)) {
      return;
    }
    long delayMillis = unit.toMillis(delay) * context.getHeartbeatMillis() / MILLIS_PER_SECOND;
    if (RaftCore.isElectionTimeoutTask(task)) {
      delayMillis <<= Math.min(candidacyCount++, MAX_ELECTION_TIMEOUT_DOUBLINGS);
    }
    long jitterMillis = context.environment().getRandom().nextLong(delayMillis / 2 + 1);
    context.raftLoop().schedule(delayMillis + jitterMillis, () -> runTimer(task));
  }

  /** Advances MicroRaft's clock, so that the last heartbeat is older than the leader timeout. */
  void expireLeaderTimeout() {
    originMillis -= context.settings().leaderTimeoutMillis();
  }

  void resetElectionTimeout() {
    candidacyCount = 0;
  }

  void close() {
    closed = true;
  }

  @Override
  public long millis() {
    long elapsedMillis = context.getMonotonicMillis() - originMillis;
    return START_MILLIS + elapsedMillis * MILLIS_PER_SECOND / context.getHeartbeatMillis();
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("the Raft clock has no time zone");
  }

  private void runTimer(Runnable task) {
    if (!closed) {
      try {
        task.run();
      } catch (RuntimeException e) {
        // This throws the cause that the library has logged, which must not outlive the member.
        afterTimer.run();
        throw e;
      }
      afterTimer.run();
    }
  }
}
