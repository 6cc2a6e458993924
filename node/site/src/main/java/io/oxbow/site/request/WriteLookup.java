package io.oxbow.site.request;

import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.replay.Prediction;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.SessionState;
import io.oxbow.site.replica.TentativeRunner;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a write's verdict or prediction in the published view. Owned by the main loop. */
public final class WriteLookup {
  private static final Prediction DEFERRED = Prediction.of(Execution.DEFERRED);

  private final PublishedView published;
  private final Durability durability;
  private final BindingConflicts conflicts;

  public WriteLookup(PublishedView published, Durability durability, BindingConflicts conflicts) {
    this.conflicts = conflicts;
    this.published = published;
    this.durability = durability;
  }

  /** Returns whether the view or {@code token} counts the write as decided, without its verdict. */
  boolean isVerdictRemote(SessionState session, long sequence, SessionToken token) {
    CommittedPrefix prefix = findDecidingPrefix(session, sequence);
    return prefix == null
        ? sequence <= token.getVerdictSequence(session.getKey())
        : prefix.getSetReader().findRun(session.getKey(), sequence) == null;
  }

  /** Returns what a retry of the write is answered with. It includes the running rebase. */
  @Nullable WriteResult findFirstCopy(Caller caller, SessionState session, long sequence) {
    CommittedPrefix prefix = findDecidingPrefix(session, sequence);
    if (prefix != null) {
      return findVerdict(prefix, session, sequence);
    }
    Stamp stamp = session.findStamp(sequence);
    return stamp == null
        ? null
        : createStatus(
            caller,
            session,
            stamp,
            Objects.requireNonNullElse(published.findPrediction(stamp), DEFERRED));
  }

  /** Returns the write's status, a refusal if its verdict expired, or null if neither is here. */
  @Nullable WriteResult findWrite(Caller caller, SessionState session, long sequence) {
    return sequence > session.getVerdictSequence()
        ? findPrediction(caller, session, sequence)
        : findVerdict(published.getPrefix(), session, sequence);
  }

  @Nullable WriteStatus findPrediction(Caller caller, SessionState session, long sequence) {
    Stamp stamp = session.findStamp(sequence);
    Prediction prediction = stamp == null ? null : published.findPrediction(stamp);
    return stamp == null || prediction == null
        ? null
        : createStatus(caller, session, stamp, prediction);
  }

  /** Returns whether the view's copy of the write was logged with a binding conflict. */
  boolean hasBindingConflict(SessionState session, long sequence) {
    Stamp stamp = session.findStamp(sequence);
    return stamp != null && published.readWrite(stamp).getBindingReason() != null;
  }

  private @Nullable CommittedPrefix findDecidingPrefix(SessionState session, long sequence) {
    if (sequence <= session.getVerdictSequence()) {
      return published.getPrefix();
    }
    return session.isDecidedInRebase(sequence) ? published.getTargetPrefix() : null;
  }

  private static @Nullable WriteResult findVerdict(
      CommittedPrefix prefix, SessionState session, long sequence) {
    VerdictRun run = prefix.getSetReader().findRun(session.getKey(), sequence);
    if (run == null) {
      return null;
    }
    Verdict verdict = run.findVerdict(sequence);
    return verdict == null
        ? Refusal.createVerdictExpired(sequence)
        : WriteStatus.fromVerdict(session.getKey().getSession(), verdict);
  }

  private WriteStatus createStatus(
      Caller caller, SessionState session, Stamp stamp, Prediction first) {
    Write write = published.readWrite(stamp);
    long sequence = write.getSequence();
    // A retry logs this copy again with its prediction, which must not make it runnable.
    Prediction current =
        first.outcome() == Outcome.DEFERRED && TentativeRunner.isRunnable(write)
            ? Objects.requireNonNullElse(
                published.findFallbackPrediction(session.getKey(), sequence), first)
            : first;
    // Earlier releases reported each binding conflict at once, so its client has acted on it.
    boolean wasReported = !write.hasFeature(WriteFeature.CONFIRMED_CONFLICTS);
    // With rejectOnPredictedConflict, the client also takes a later conflict for final.
    boolean isUnconfirmed =
        current.outcome() == Outcome.CONFLICT
            && (write.getBindingReason() == null
                ? write.isRejectOnPredictedConflict()
                : !(wasReported || conflicts.isConfirmed(caller, session, sequence, stamp)));
    Prediction prediction = isUnconfirmed ? DEFERRED : current;
    return new WriteStatus(
        session.getKey().getSession(),
        sequence,
        0,
        prediction.outcome(),
        prediction.outcome() == Outcome.CONFLICT ? prediction.reason() : prediction.result(),
        write.getContentHash(),
        durability.getEntryLevel(stamp.originId(), stamp.timestamp())
            != Durability.Level.REPLICATED,
        prediction.outcome() != Outcome.DEFERRED && published.hasSiteScope(write),
        FirstAcceptance.fromWrite(published.getPrefix().getCatalog(), write));
  }
}
