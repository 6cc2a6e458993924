package io.oxbow.consensus;

import io.oxbow.consensus.wire.Gate;
import io.oxbow.consensus.wire.Group;
import io.oxbow.witness.Branch;
import io.oxbow.witness.EntrySource;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessProgress;
import io.oxbow.witness.WitnessShipper;
import io.oxbow.witness.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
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

  /** A longer wait for the witnesses is reported. It still has no timeout. */
  private static final long MAX_UNREPORTED_WAIT_MILLIS = 1_000;

  /** A suspension ends once the witnesses lag by less than this. */
  private static final long RESUME_LAG_MILLIS = 500;

  /** Leaves a new leader time to dial the witnesses. */
  private static final int MAX_DISCONNECTED_TICKS = 2 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  /** Exceeds the time in which a cut closes a link, and the bursts of a drain. */
  private static final int MAX_SLOW_TICKS = 3 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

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
  private final PolicyMaintainer policy;
  private final WitnessedReads reads;
  private final WitnessLag lag;

  /** These measure the time since two witnesses last synced an entry, or answered a round. */
  private final WitnessLag syncLag;

  private final WitnessLag queryLag;

  /** Measures the age of the oldest round that two witnesses have not answered. */
  private final WitnessLag roundLag;

  private @Nullable WitnessShipper shipper;
  private Backups backups = Backups.NONE;
  private boolean hasListedBackups;
  private long lagMillis;
  private boolean isWaiting;
  private int disconnectedTicks;
  private int slowTicks;
  private boolean closed;

  /** The number of the latest round of queries, which continues across shippers. */
  private long queryRound;

  private boolean isRoundRequested;

  /** The first round that began after the policy last changed. */
  private long policyRound;

  /** When the witnessed index first and last grew in a suspension; null before that. */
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
    this.syncLag = new WitnessLag(context.getMonotonicMillis());
    this.queryLag = new WitnessLag(context.getMonotonicMillis());
    this.roundLag = new WitnessLag(context.getMonotonicMillis());
    this.policy = new PolicyMaintainer(context, group, core, log, gate);
    this.reads = new WitnessedReads(core, policy::requiresWitnesses);
  }

  void setBackups(Backups backups) {
    this.backups = backups;
  }

  /** Takes the backups as listed in this term. Those of an earlier term may have been pruned. */
  void recordListing(Backups listed) {
    backups = listed;
    hasListedBackups = true;
  }

  /** Runs once per heartbeat interval. */
  void runTick() {
    policy.reloadTopology();
    isRoundRequested = true;
    boolean isDisconnected = shipper != null && !shipper.reachesQuorum();
    disconnectedTicks =
        isDisconnected ? Math.min(disconnectedTicks + 1, MAX_DISCONNECTED_TICKS) : 0;
    long confirmedRound = shipper == null ? 0 : shipper.getConfirmedRound();
    long delayMillis =
        roundLag.measureMillis(context.getMonotonicMillis(), queryRound, confirmedRound);
    boolean isSlow = confirmedRound > 0 && delayMillis >= WitnessHandover.SLOW_ROUND_TRIP_MILLIS;
    slowTicks = isSlow ? Math.min(slowTicks + 1, MAX_SLOW_TICKS) : 0;
  }

  void suspendProtection(CompletableFuture<Boolean> result) {
    LOG.warn("the operator asks the group to commit without its witnesses");
    policy.suspendProtection(result);
  }

  /** Calls {@code onConfirmed} with a read index, unless a later leader or group may exist. */
  void confirmLeadership(LongConsumer onConfirmed) {
    isRoundRequested |= policy.requiresWitnesses();
    reads.addRead(queryRound + 1, onConfirmed);
  }

  /**
   * Ships what is newly committed, and moves the gate.
   *
   * @param hasState whether the applied state, and so its generation, belongs to the log
   * @return what to tell the followers; null without witnesses
   */
  @Nullable Gate advance(boolean hasState) {
    if (policy.advance(haveWitnessesCaughtUp(), !backups.equals(Backups.NONE))) {
      policyRound = queryRound + 1;
    }
    if (!policy.hasWitnesses()) {
      closeShipper();
      reads.completeReads(0);
      gate.recordDecision(null);
      return null;
    }
    if (shipper == null && hasState && !gate.isFenced()) {
      shipper =
          new WitnessShipper(context.environment(), context.raftLoop(), getLineage(), this, this);
    }
    Gate.Builder decision = Gate.newBuilder();
    if (shipper != null) {
      if (isRoundRequested) {
        isRoundRequested = false;
        shipper.sendQueries(++queryRound);
      }
      shipper.advance();
      reads.completeReads(shipper.getConfirmedRound());
      long witnessedIndex = shipper.getWitnessedIndex();
      updateWaiting(
          shipper.getConfirmedRound(), Math.max(witnessedIndex, gate.getWitnessedIndex()));
      updateCatchUp(witnessedIndex);
      decision
          .setWitnessedIndex(witnessedIndex)
          .setReleasedIndex(policy.requiresWitnesses() ? witnessedIndex : getCommitIndex())
          .setIsFounded(witnessedIndex > 0)
          .setIsWaiting(isWaiting)
          .setIsSuspended(policy.isSuspended())
          .setHasHole(hasHole(shipper))
          .setIsDisconnected(disconnectedTicks == MAX_DISCONNECTED_TICKS)
          .setIsSlow(slowTicks == MAX_SLOW_TICKS);
    }
    gate.recordDecision(decision.build());
    return gate.describeDecision();
  }

  Protection describeProtection() {
    List<WitnessProgress> witnesses =
        new ArrayList<>(shipper == null ? List.of() : shipper.listProgress());
    for (String name : policy.listWitnesses()) {
      if (witnesses.stream().noneMatch(witness -> witness.name().equals(name))) {
        witnesses.add(
            new WitnessProgress(name, WitnessProgress.State.UNREACHABLE, 0, 0, false, false));
      }
    }
    boolean needsBackup =
        witnesses.stream()
            .anyMatch(witness -> lacksEntriesAfterBackup(witness) || witness.isNearlyFull());
    boolean hasBackup =
        policy.hasBackup() || witnesses.stream().anyMatch(WitnessProgress::hasBackup);
    return gate.describeProtection(
        /* isLeader= */ true, hasBackup, needsBackup, isCatchingUp(), List.copyOf(witnesses));
  }

  void close() {
    closed = true;
    policy.close();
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
    return policy.listKnownWitnesses();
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

  /** A new leader keeps its predecessor's report until it has listed the backups. */
  private boolean hasHole(WitnessShipper current) {
    return hasListedBackups
        ? current.listProgress().stream().filter(this::lacksEntriesAfterBackup).count()
            >= WitnessShipper.QUORUM_SIZE
        : gate.hasHole();
  }

  private boolean lacksEntriesAfterBackup(WitnessProgress witness) {
    return witness.firstIndex() > backups.newestIndex() + 1;
  }

  private boolean isCatchingUp() {
    long nowMillis = context.getMonotonicMillis();
    return catchUpStartMillis != null
        && nowMillis - catchUpStartMillis < MAX_CATCH_UP_MILLIS
        && nowMillis - progressMillis < MAX_STALL_MILLIS;
  }

  private boolean haveWitnessesCaughtUp() {
    return shipper != null
        && shipper.getConfirmedRound() >= policyRound
        && shipper.getWitnessedIndex() >= policy.getChangeIndex()
        && lagMillis < RESUME_LAG_MILLIS;
  }

  /** A new leader keeps its predecessor's report of a wait until two witnesses have answered. */
  private void updateWaiting(long confirmedRound, long witnessedIndex) {
    long nowMillis = context.getMonotonicMillis();
    lagMillis = lag.measureMillis(nowMillis, getCommitIndex(), witnessedIndex);
    // Witnesses that are slow, but make progress, delay verdicts and do not stop them.
    long waitMillis =
        Math.max(
            syncLag.measureMillis(
                nowMillis, Math.min(getCommitIndex(), witnessedIndex + 1), witnessedIndex),
            queryLag.measureMillis(
                nowMillis, Math.min(queryRound, confirmedRound + 1), confirmedRound));
    boolean wasWaiting = isWaiting;
    isWaiting =
        policy.requiresWitnesses()
            && (waitMillis >= MAX_UNREPORTED_WAIT_MILLIS
                || (confirmedRound == 0 && gate.isWaiting()));
    if (isWaiting && !wasWaiting) {
      LOG.error(
          "the group gives no verdict until two witnesses answer: {}; the topology file lists {}",
          describeProtection().witnesses(),
          context.witnesses().getTopology().names());
      context.incrementCounter(
          "commit_witness_timeouts", "Waits in which two witnesses made no progress for a second");
    } else if (wasWaiting && !isWaiting) {
      LOG.info("the group no longer waits for its witnesses");
    }
  }

  private void updateCatchUp(long witnessedIndex) {
    if (policy.requiresWitnesses()) {
      catchUpStartMillis = null;
    } else if (witnessedIndex > gate.getWitnessedIndex()) {
      progressMillis = context.getMonotonicMillis();
      catchUpStartMillis = Objects.requireNonNullElse(catchUpStartMillis, progressMillis);
    }
  }

  private void closeShipper() {
    if (shipper != null) {
      shipper.close();
      shipper = null;
    }
  }
}
