package io.oxbow.consensus;

import io.oxbow.consensus.wire.Gate;
import io.oxbow.consensus.wire.Group;
import io.oxbow.witness.Branch;
import io.oxbow.witness.EntrySource;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessProgress;
import io.oxbow.witness.WitnessShipper;
import io.oxbow.witness.wire.Entry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of the {@link WitnessGate} during one term: it ships the committed entries, and
 * decides which are released. Owned by the Raft loop.
 */
final class WitnessReplication implements EntrySource, WitnessShipper.Host {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessReplication.class);

  /** A witness acknowledges only whole messages, so a large one would delay its first entries. */
  private static final int BATCH_BYTES = 256 << 10;

  /** Witnesses that have acknowledged nothing for this long are not catching up. */
  private static final long MAX_STALL_MILLIS = 1_000;

  /** Witnesses that are slower than the live writes must not hold backlog back for good. */
  private static final long MAX_CATCH_UP_MILLIS = 30_000;

  /** The indexes of the oldest and the newest verified backup; 0 without any. */
  record Backups(long oldestIndex, long newestIndex) {
    static final Backups NONE = new Backups(0, 0);
  }

  private final MemberContext context;
  private final Group group;
  private final RaftCore core;
  private final EntryLog log;
  private final WitnessGate gate;
  private final Runnable scheduleAdvance;
  private final WitnessLag lag;

  /** Raft's own entry that begins the term. */
  private final long firstIndex;

  private @Nullable WitnessShipper shipper;
  private Backups backups = Backups.NONE;
  private boolean hasWitnesses;
  private boolean hasTimedOut;
  private boolean closed;

  /** When the witnessed index first and last grew since the timeout; null before that. */
  private @Nullable Long catchUpStartMillis;

  private long progressMillis;

  WitnessReplication(
      MemberContext context,
      Group group,
      RaftCore core,
      EntryLog log,
      WitnessGate gate,
      Runnable scheduleAdvance) {
    this.context = context;
    this.group = group;
    this.core = core;
    this.log = log;
    this.gate = gate;
    this.scheduleAdvance = scheduleAdvance;
    this.lag = new WitnessLag(context.getMonotonicMillis());
    this.firstIndex = log.getLastIndex();
    this.hasWitnesses = !listWitnesses().isEmpty();
  }

  void setBackups(Backups backups) {
    this.backups = backups;
  }

  /** Runs once per heartbeat interval. */
  void runTick() {
    hasWitnesses = !listWitnesses().isEmpty();
    if (!hasWitnesses) {
      closeShipper();
    }
  }

  /**
   * Ships what is newly committed, and moves the gate.
   *
   * @param hasState whether the applied state, and so its generation, belongs to the log
   * @return what to tell the followers; null without witnesses
   */
  @Nullable Gate advance(boolean hasState) {
    if (!hasWitnesses) {
      gate.recordDecision(null);
      return null;
    }
    if (shipper == null && hasState && !gate.isFenced()) {
      shipper =
          new WitnessShipper(context.environment(), context.raftLoop(), getLineage(), this, this);
      // A group that is unprotected does not wait again for each new leader.
      hasTimedOut = gate.isUnprotected() && !isSynchronous();
    }
    Gate.Builder decision = Gate.newBuilder();
    if (shipper != null) {
      shipper.advance();
      long witnessedIndex = shipper.getWitnessedIndex();
      updateTimeout(Math.max(witnessedIndex, gate.getWitnessedIndex()));
      if (!hasTimedOut) {
        catchUpStartMillis = null;
      } else if (witnessedIndex > gate.getWitnessedIndex()) {
        progressMillis = context.getMonotonicMillis();
        catchUpStartMillis = Objects.requireNonNullElse(catchUpStartMillis, progressMillis);
      }
      decision
          .setWitnessedIndex(witnessedIndex)
          .setReleasedIndex(hasTimedOut ? getCommitIndex() : witnessedIndex)
          .setIsFounded(witnessedIndex > 0);
    }
    gate.recordDecision(decision.build());
    return gate.describeDecision();
  }

  Protection describeProtection() {
    List<WitnessProgress> witnesses = shipper == null ? List.of() : shipper.listProgress();
    boolean needsBackup =
        witnesses.stream()
            .anyMatch(
                witness ->
                    witness.firstIndex() > backups.newestIndex() + 1 || witness.isNearlyFull());
    return gate.describeProtection(needsBackup, isCatchingUp(), witnesses);
  }

  void close() {
    closed = true;
    closeShipper();
  }

  @Override
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  @Override
  public long getCommitIndex() {
    return core.getCommitIndex();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public List<Entry> readEntries(long startIndex, long maxIndex) {
    return log.readBatch(startIndex, maxIndex, BATCH_BYTES).stream()
        .map(LogRecord::toWitnessEntry)
        .toList();
  }

  @Override
  public List<String> listWitnesses() {
    return context.witnesses().listWitnesses();
  }

  @Override
  public boolean isFounding() {
    return !gate.isFounded();
  }

  @Override
  public long getOldestBackupIndex() {
    return backups.oldestIndex();
  }

  @Override
  public long getExecutedCsn() {
    return context.witnesses().getExecutedCsn();
  }

  @Override
  public void onChange() {
    scheduleAdvance.run();
  }

  @Override
  public void onFenced(int generation) {
    gate.fence(
        "a witness has promised generation %d to a restore; finish that restore, or repeat it"
            .formatted(generation));
  }

  /**
   * A later leader may have committed the entry. If this member still leads, the group has lost it,
   * as after {@code override-restart-rule}, and would use its position twice.
   */
  @Override
  public void onUnknownEntry(String witness, long index) {
    String reason =
        "%s has committed entry %d, which the group has lost; restore a backup to get it back"
            .formatted(witness, index);
    context
        .raftLoop()
        .execute(
            () -> {
              if (!closed) {
                core.confirmLeadership(_ -> gate.fence(reason));
              }
            });
  }

  private Lineage getLineage() {
    return group.getLineage().isEmpty()
        ? Lineage.of(
            new Branch(
                context.witnesses().getGeneration(), group.getHistoryId(), group.getBaseIndex()))
        : Lineage.decode(group.getLineage().toByteArray());
  }

  private boolean isCatchingUp() {
    long nowMillis = context.getMonotonicMillis();
    return catchUpStartMillis != null
        && nowMillis - catchUpStartMillis < MAX_CATCH_UP_MILLIS
        && nowMillis - progressMillis < MAX_STALL_MILLIS;
  }

  private boolean isSynchronous() {
    return context.settings().gate().maxWaitMillis() == GateSettings.SYNCHRONOUS;
  }

  /** Waiting resumes at half the limit, so that a lag near the limit does not alternate. */
  private void updateTimeout(long witnessedIndex) {
    long maxWaitMillis = context.settings().gate().maxWaitMillis();
    long lagMillis =
        lag.measureMillis(context.getMonotonicMillis(), getCommitIndex(), witnessedIndex);
    if (!hasTimedOut && !isSynchronous() && lagMillis >= maxWaitMillis) {
      hasTimedOut = true;
      LOG.error(
          "the group continues unprotected: two witnesses have not synced entry {} within {} ms",
          witnessedIndex + 1,
          maxWaitMillis);
      context.incrementCounter("commit_witness_timeouts", "Waits for the witnesses that timed out");
    } else if (hasTimedOut && witnessedIndex >= firstIndex && lagMillis < maxWaitMillis / 2) {
      hasTimedOut = false;
      LOG.info("the group waits for its witnesses again, which are at entry {}", witnessedIndex);
    }
  }

  private void closeShipper() {
    if (shipper != null) {
      shipper.close();
      shipper = null;
    }
  }
}
