package io.oxbow.site.replica;

import io.oxbow.engine.acceptance.DeferredObservations;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.replay.WriteRunner;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replication.Dependencies;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Executes tentative writes, with the rules that relate a write to its session: {@code requires},
 * and deferral. It expresses them through {@link VirtualRecords}. Owned by the main loop.
 *
 * <p>Of a write's copies, the first that can run takes effect. So a write that one view has run is
 * not hidden when an earlier copy arrives that must wait. A first copy that is not {@linkplain
 * #isRunnable runnable} has fallbacks only once a runnable copy has given it a {@link Promotion}.
 */
public final class TentativeRunner implements WriteRunner {
  /**
   * The awaited CSN of a write that was accepted without a prediction and waits for no commit.
   * Every view has reached it. The write runs wherever its predecessor does.
   */
  public static final long INITIAL_CSN = 1;

  private final WriteExecutor executor = WriteExecutor.createForSite();

  /** The CSNs that deferred writes wait for. The writes of one session share theirs. */
  private final NavigableSet<Long> awaitedCsns = new TreeSet<>();

  private long highestAwaitedCsn;
  private int catalogUses;
  private Catalog publishedCatalog;

  /** That of the running rebase, and otherwise the published one. */
  private Catalog targetCatalog;

  // The target and the known changes of the running rebase.
  private long targetCsn;
  private @Nullable ChangeList targetChanges;

  public TentativeRunner(Catalog catalog) {
    publishedCatalog = catalog;
    targetCatalog = catalog;
  }

  /** Adds the awaited CSNs that {@code target} reaches to {@code changes}, if those are known. */
  void beginRebase(CommittedPrefix target, @Nullable ChangeList changes) {
    targetCatalog = target.getCatalog();
    targetCsn = target.getCsn();
    targetChanges = changes;
    awaitedCsns.headSet(targetCsn, true).forEach(this::watchCsn);
  }

  void finishRebase() {
    publishedCatalog = targetCatalog;
    targetChanges = null;
    awaitedCsns.headSet(targetCsn, true).clear();
  }

  void transferState(Archive archive) {
    Arrays.stream(archive.transferNumbers(awaitedCsns)).forEach(awaitedCsns::add);
    highestAwaitedCsn = archive.transferLong(highestAwaitedCsn);
  }

  /** Returns a CSN from which on no view has a write that waits. */
  long getHighestAwaitedCsn() {
    return highestAwaitedCsn;
  }

  /** Makes the rebase that reaches {@code csn} replay the writes that wait for it. */
  void watchCsn(long csn) {
    highestAwaitedCsn = Math.max(highestAwaitedCsn, csn);
    awaitedCsns.add(csn);
    if (csn <= targetCsn && targetChanges != null) {
      targetChanges.addChange(VirtualRecords.createCsnChange(csn));
    }
  }

  @Override
  public long getTotalCostSteps() {
    return executor.getTotalCostSteps();
  }

  @Override
  public Execution run(Write write, RecordReader reader) {
    return recordCatalogUses(runWithScope(targetCatalog, write, reader));
  }

  @Override
  public Execution predict(Write write, RecordReader reader) {
    return recordCatalogUses(runWithScope(publishedCatalog, write, reader));
  }

  @Override
  public int takeCatalogUses() {
    int uses = catalogUses | executor.takeCatalogUses();
    catalogUses = 0;
    return uses;
  }

  private Execution recordCatalogUses(Execution execution) {
    catalogUses |=
        switch (execution.getOutcome()) {
          case APPLIED, MERGED -> 0;
          // ConflictScopes binds its arguments again.
          case CONFLICT -> CatalogUse.TOPOLOGY;
          // It may replace an execution that had effects.
          case DEFERRED -> CatalogUse.ANY;
        };
    return execution;
  }

  private Execution runWithScope(Catalog catalog, Write write, RecordReader reader) {
    if (write.isFallback()) {
      // The state is absent once the first copy has left the view, since the write is then decided.
      byte[] state = reader.read(createStateKey(write));
      if (Arrays.equals(state, VirtualRecords.FIRST_COPY_SUSPENDED) && isRunnable(write)) {
        return recordSuspension(write, Execution.DEFERRED);
      }
      if (!Arrays.equals(state, VirtualRecords.WAITING)) {
        return Execution.DEFERRED;
      }
    }
    PartitionSet owned = ConflictScopes.getOwnedPartitions(catalog, write);
    if (owned.isEmpty()) {
      return runInSession(catalog, write, reader);
    }
    // The write may not reach the executor, which then has an earlier write's keys.
    var _ = executor.takeUsedKeys();
    Execution execution = runInSession(catalog, write, reader);
    return new ConflictScopes(catalog, write, reader, owned)
        .addEffects(execution, executor.takeUsedKeys());
  }

  private Execution runInSession(Catalog catalog, Write write, RecordReader reader) {
    long awaitedCsn = write.getRequiredCsn();
    boolean followsWait = followsAwaitingWrite(write, reader);
    boolean followsFallback =
        followsWait && (hasPredecessorRun(write, reader) || hasRunAtReachedCsn(write, reader));
    boolean isWaiting = true;
    Execution execution;
    if (awaitedCsn != 0 && reader.read(VirtualRecords.createCsnKey(awaitedCsn)) == null) {
      watchCsn(awaitedCsn);
      long firstSequence =
          Math.min(
              write.getSequence(),
              VirtualRecords.readFirstAwaitingSequence(reader, write.getSessionKey()));
      execution =
          DeferredObservations.observeView(executor, catalog, write, reader)
              .withEffectIfAbsent(
                  VirtualRecords.createAwaitingKey(write.getSessionKey()),
                  VirtualRecords.encodeWait(awaitedCsn, firstSequence));
    } else if (followsWait && !followsFallback && !isExemptFromWait(write)) {
      execution = DeferredObservations.observeView(executor, catalog, write, reader);
    } else if (isPromoted(write) && !followsFallback && isOutOfPosition(write, reader)) {
      execution = extendWait(write, recordOutcome(write, Execution.DEFERRED), reader);
    } else {
      execution = execute(catalog, write, reader);
      boolean isDeferred = execution.getOutcome() == Outcome.DEFERRED;
      execution = extendWait(write, recordOutcome(write, execution), reader);
      if (isPromoted(write)) {
        execution = recordPromotion(write.getSessionKey(), execution, reader);
      }
      // Even if this copy is deferred, its successors follow it, so no later copy may.
      isWaiting = false;
      if ((write.isFallback() || followsFallback) && !isOvertaken(catalog, write, reader)) {
        execution =
            execution.withEffectIfAbsent(
                createStateKey(write), VirtualRecords.encodeWriteState(execution));
      } else if (isDeferred && mayHaveFallbacks(write)) {
        execution =
            execution.withEffectIfAbsent(
                createStateKey(write), VirtualRecords.FIRST_COPY_SUSPENDED);
      }
    }
    if (isWaiting && mayHaveFallbacks(write)) {
      execution = execution.withEffectIfAbsent(createStateKey(write), VirtualRecords.WAITING);
    }
    WriteLink link = write.getLink();
    WriteId previous = link == null ? null : link.previous();
    return previous == null
        ? execution
        : inheritDeferral(execution, write.getSessionKey(), previous, reader);
  }

  /**
   * A write's accepting node may have run a predecessor of which this view has a copy that waits.
   * The records are read only while some write waits, so inserting such a write replays all later
   * ones.
   */
  private boolean followsAwaitingWrite(Write write, RecordReader reader) {
    if (awaitedCsns.isEmpty()) {
      return false;
    }
    SessionKey session = write.getSessionKey();
    WriteLink link = write.getLink();
    WriteId previous = link == null ? null : link.previous();
    return write.getSequence()
        > VirtualRecords.readFirstAwaitingSequence(
            reader, previous == null ? session : session.withSession(previous.session()));
  }

  /** Returns whether the predecessor is, or follows, a fallback that has run. */
  private static boolean hasPredecessorRun(Write write, RecordReader reader) {
    return VirtualRecords.decodeWriteState(readPredecessorState(write, reader)) != null;
  }

  /**
   * Returns whether the accepting node ran {@code copy} at a CSN that this view has reached. Each
   * predecessor has then run in this view, unless that node had deferred it until its verdict.
   */
  private boolean hasRunAtReachedCsn(Write copy, RecordReader reader) {
    Outcome outcome = copy.getPredictedOutcome();
    if (outcome == null || outcome == Outcome.DEFERRED || copy.getAwaitedCsn() != 0) {
      return false;
    }
    boolean isReached = reader.read(VirtualRecords.createCsnKey(copy.getAcceptedCsn())) != null;
    if (!isReached) {
      watchCsn(copy.getAcceptedCsn());
    }
    return isReached;
  }

  private static byte @Nullable [] readPredecessorState(Write write, RecordReader reader) {
    WriteId previous = write.getPredecessor();
    return previous == null
        ? null
        : reader.read(
            VirtualRecords.createWriteStateKey(
                write.getSessionKey().withSession(previous.session()), previous.sequence()));
  }

  private static boolean isPromoted(Write copy) {
    return copy.getPromotion() != Promotion.NONE;
  }

  /** Returns whether {@code promoted} may precede a predecessor, because it was overtaken. */
  private static boolean isOutOfPosition(Write promoted, RecordReader reader) {
    return promoted.getPromotion() == Promotion.AS_FALLBACK
        || Arrays.equals(readPredecessorState(promoted, reader), VirtualRecords.WAITING);
  }

  /** Keeps the session's record of a write that is still deferred. */
  private static Execution recordPromotion(
      SessionKey session, Execution execution, RecordReader reader) {
    RecordKey key = VirtualRecords.createDeferredKey(session);
    return reader.read(key) == null
        ? execution.withEffectIfAbsent(key, VirtualRecords.PROMOTED)
        : execution;
  }

  /** Returns whether no view runs {@code copy}, although this one has what it needs. */
  private boolean isOvertaken(Catalog catalog, Write copy, RecordReader reader) {
    return !isRunnable(copy)
        && !isPromoted(copy)
        && executor.execute(catalog, copy, reader).getOutcome() != Outcome.DEFERRED;
  }

  /** Returns whether any view may run {@code copy} without a promotion. */
  public static boolean isRunnable(Write copy) {
    return copy.getPredictedOutcome() != Outcome.DEFERRED || copy.getAwaitedCsn() != 0;
  }

  private static boolean mayHaveFallbacks(Write deferred) {
    return !deferred.isFallback() && (isPromoted(deferred) || isRunnableAfterDeferral(deferred));
  }

  /** A copy without a prediction is logged with the outcome of this execution. */
  private static boolean isRunnableAfterDeferral(Write copy) {
    return copy.getPredictedOutcome() == null ? copy.getAwaitedCsn() != 0 : isRunnable(copy);
  }

  private static RecordKey createStateKey(Write write) {
    return VirtualRecords.createWriteStateKey(write.getSessionKey(), write.getSequence());
  }

  /** The accepting node exempts a write by naming a CSN that it has already reached. */
  private static boolean isExemptFromWait(Write write) {
    return write.getAwaitedCsn() > INITIAL_CSN && write.getAwaitedCsn() <= write.getAcceptedCsn();
  }

  /**
   * A restored outbox can resend a write that a waiting one has overtaken. No view runs that copy,
   * so its successors wait too, for the CSN that covers it.
   */
  private Execution extendWait(Write write, Execution execution, RecordReader reader) {
    if (execution.getOutcome() != Outcome.DEFERRED || awaitedCsns.isEmpty()) {
      return execution;
    }
    RecordKey key = VirtualRecords.createAwaitingKey(write.getSessionKey());
    byte[] wait = reader.read(key);
    return wait == null
        ? execution
        : execution.withEffectIfAbsent(key, VirtualRecords.extendWait(wait, write.getSequence()));
  }

  private Execution execute(Catalog catalog, Write write, RecordReader reader) {
    // Otherwise its client was told that it has no local effect, and every node of the site agrees.
    boolean mayRun = isRunnable(write) || isPromoted(write);
    if (FollowerSuspension.isSuspended(catalog, write, reader)) {
      Execution deferral = FollowerSuspension.createDeferral(write);
      return mayRun && mayHaveRun(write) ? recordSuspension(write, deferral) : deferral;
    }
    if (!mayRun) {
      return Execution.DEFERRED;
    }
    for (long required : write.getRequires()) {
      if (reader.read(VirtualRecords.createRejectionKey(write.getSessionKey(), required)) != null) {
        return Dependencies.createRejection(null, required);
      }
    }
    for (WriteId id : write.getRequiredIds()) {
      SessionKey session = write.getSessionKey().withSession(id.session());
      if (reader.read(VirtualRecords.createRejectionKey(session, id.sequence())) != null) {
        return Dependencies.createRejection(id.session(), id.sequence());
      }
    }
    Execution execution = executor.execute(catalog, write, reader);
    boolean isSuspended = execution.getOutcome() == Outcome.DEFERRED && mayHaveRun(write);
    return isSuspended ? recordSuspension(write, execution) : execution;
  }

  /** If the first execution of a write that awaits no CSN is deferred, no view ever runs it. */
  private static boolean mayHaveRun(Write deferred) {
    return deferred.getPredictedOutcome() != null || deferred.getAwaitedCsn() != 0;
  }

  private static Execution recordSuspension(Write copy, Execution execution) {
    return execution
        .withEffectIfAbsent(VirtualRecords.ANY_SUSPENDED_KEY, VirtualRecords.PRESENT)
        .withEffectIfAbsent(
            VirtualRecords.createSuspendedKey(copy.getAcceptedCsn()), VirtualRecords.PRESENT);
  }

  private static Execution recordOutcome(Write write, Execution execution) {
    return switch (execution.getOutcome()) {
      case APPLIED, MERGED -> execution;
      // The view lacks no effect of a refused call, so the session's reads need not wait for it.
      case DEFERRED ->
          write.isRefusedCall()
              ? recordRejection(write, execution)
              : execution.withEffectIfAbsent(
                  VirtualRecords.createDeferredKey(write.getSessionKey()), VirtualRecords.PRESENT);
      // Such a client would take a conflict for binding, and the commit group does not.
      case CONFLICT ->
          write.isRejectOnPredictedConflict() && write.getPredictedOutcome() == Outcome.DEFERRED
              ? Execution.DEFERRED
              : recordRejection(write, execution);
    };
  }

  private static Execution recordRejection(Write write, Execution execution) {
    return execution.withEffectIfAbsent(
        VirtualRecords.createRejectionKey(write.getSessionKey(), write.getSequence()),
        VirtualRecords.PRESENT);
  }

  /** Makes the writes that the view lacks from the previous session count for {@code session}. */
  private static Execution inheritDeferral(
      Execution execution, SessionKey session, WriteId previous, RecordReader reader) {
    SessionKey previousSession = session.withSession(previous.session());
    byte[] deferred = reader.read(VirtualRecords.createDeferredKey(previousSession));
    byte[] awaited = reader.read(VirtualRecords.createAwaitingKey(previousSession));
    Execution result = execution;
    if (Arrays.equals(deferred, VirtualRecords.PROMOTED)) {
      result = recordPromotion(session, result, reader);
    } else if (deferred != null) {
      result = result.withEffectIfAbsent(VirtualRecords.createDeferredKey(session), deferred);
    }
    return awaited == null
        ? result
        : result.withEffectIfAbsent(VirtualRecords.createAwaitingKey(session), awaited);
  }
}
