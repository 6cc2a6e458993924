package io.oxbow.site.request;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.WriteRunner;
import io.oxbow.replication.Sha256;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.pacing.PacingPolicy;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.SessionState;
import io.oxbow.site.replica.WriteAcceptor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the requests that arrive in one turn of the loop together, so that their writes share
 * entries. The log, the peers and the commit group each have a fixed cost per entry. It adds no
 * timer, and the server's limit on requests in flight bounds it.
 *
 * <p>Requests of more than one entry take the loop one after another, for one entry in each turn,
 * so however many there are, a small request waits for at most one entry. An entry also ends after
 * a slice of evaluator steps, and its request then goes behind those of other sessions. Calls of a
 * procedure that was costly the last time are treated like large requests from the start. Owned by
 * the main loop.
 */
public final class AcceptanceQueue {
  private static final int MAX_ENTRY_BYTES = 64 << 10;

  /**
   * The turns for which large requests yield to one rebase. It has to visit every write that is
   * appended while it runs, so it costs less if it ends first.
   */
  private static final int MAX_YIELDED_TURNS = 256;

  private static final long MIN_COSTLY_STEPS = WriteRunner.SLICE_COST_STEPS / 10;

  private static final int MAX_PREDICTION_COPY_COUNT = 16_384;

  private final WriteAcceptor acceptor;
  private final PublishedView published;
  private final RecentAppends recentAppends;
  private final RequestWaiters waiters;
  private final EventLoop mainLoop;
  private final Runnable onEntryClosed;
  private List<WriteAcceptance> requests = new ArrayList<>();
  private final ArrayDeque<WriteAcceptance> largeRequests = new ArrayDeque<>();

  /** The names of the procedures whose last call was costly; null stands for inline writes. */
  private final Set<@Nullable String> costlyProcedures = new HashSet<>();

  private final SequencedSet<ByteBuffer> predictionCopyDigests = new LinkedHashSet<>();

  private int entryBytes;
  private int yieldedTurnCount;

  public AcceptanceQueue(WriteAcceptor acceptor, RequestSupport support, Runnable onEntryClosed) {
    this.acceptor = acceptor;
    this.published = support.published();
    this.recentAppends = support.recentAppends();
    this.waiters = support.waiters();
    this.mainLoop = support.environment().getMainLoop();
    this.onEntryClosed = onEntryClosed;
  }

  WriteAcceptor getAcceptor() {
    return acceptor;
  }

  public void addRequest(WriteAcceptance request) {
    if (request.getRemainingWriteCount() > Stamp.MAX_ENTRY_WRITES) {
      addLargeRequest(request);
      return;
    }
    if (requests.isEmpty()) {
      mainLoop.execute(this::acceptRequests);
    }
    requests.add(request);
  }

  /** Appends the write that was just predicted. Returns whether it filled and closed the entry. */
  boolean appendWrite(
      SessionState session, Write write, Execution execution, boolean followsInsertion) {
    entryBytes += write.getLength();
    recentAppends.addWrite(execution, published.getReplayCount());
    boolean isFull =
        acceptor.acceptWrite(session, write, execution, followsInsertion) == Stamp.MAX_ENTRY_WRITES
            || entryBytes >= MAX_ENTRY_BYTES;
    if (isFull) {
      closeEntry();
    }
    return isFull;
  }

  /**
   * Logs a copy of {@code logged} with the prediction of {@code reply}, unless its own prediction
   * lists it in the same cases. The commit group compares a verdict with the prediction of each
   * copy, and this one follows the first, so it never runs. {@code session} must hold the write.
   */
  void logPrediction(SessionState session, Write logged, WriteStatus reply) {
    // A deferred write is listed if it is rejected, as is one that was predicted to succeed.
    boolean isLogged =
        reply.outcome() == Outcome.DEFERRED
            ? logged.getPredictedOutcome() != Outcome.CONFLICT
            : reply.outcome() == logged.getPredictedOutcome()
                && !logged.differsFromPrediction(reply.outcome(), reply.detail());
    if (!isLogged) {
      Execution prediction =
          new Execution(reply.outcome(), reply.detail(), new RecordKey[0], new byte[0][]);
      Write copy = logged.withPrediction(prediction);
      if (addPredictionCopy(copy)) {
        var _ = appendWrite(session, copy, prediction, false);
      }
    }
  }

  /**
   * Logs a copy of {@code logged} that lists its merge, unless it is unattended itself, or its
   * prediction differs from a merge. {@code session} must hold the write.
   */
  void logUnattendedCopy(SessionState session, Write logged) {
    Outcome predicted = logged.getPredictedOutcome();
    if ((predicted == Outcome.MERGED || predicted == Outcome.DEFERRED)
        && !logged.isRefusedCall()
        && WriteSubmission.needsUnattendedMark(logged)) {
      Write copy = WriteSubmission.markUnattended(logged).withPrediction(Execution.DEFERRED);
      if (addPredictionCopy(copy)) {
        var _ = appendWrite(session, copy, Execution.DEFERRED, false);
      }
    }
  }

  /** Returns false if this node has recently logged the same bytes, for an earlier retry. */
  private boolean addPredictionCopy(Write copy) {
    if (predictionCopyDigests.size() > MAX_PREDICTION_COPY_COUNT) {
      predictionCopyDigests.removeFirst();
    }
    return predictionCopyDigests.add(
        ByteBuffer.wrap(Sha256.createDigest().digest(copy.getEncoded())));
  }

  boolean isCostly(@Nullable String procedure) {
    return !costlyProcedures.isEmpty() && costlyProcedures.contains(procedure);
  }

  void recordCost(@Nullable String procedure, long costSteps) {
    if (costSteps >= MIN_COSTLY_STEPS) {
      costlyProcedures.add(procedure);
    } else if (costSteps > 0 && isCostly(procedure)) {
      costlyProcedures.remove(procedure);
    }
  }

  void closeEntry() {
    if (entryBytes > 0) {
      VersionVector before = published.getPublishedVector();
      acceptor.closeEntry();
      recentAppends.closeEntry(before, published.getPublishedVector());
      entryBytes = 0;
      onEntryClosed.run();
    }
  }

  private void acceptRequests() {
    List<WriteAcceptance> current = requests;
    requests = new ArrayList<>();
    current.forEach(request -> request.acceptNextWrites(/* isOwnTurn= */ false));
    // A reply's token and its wait for durability name the closed entries only.
    closeEntry();
    for (WriteAcceptance request : current) {
      if (!request.replyOrWait()) {
        addLargeRequest(request);
      }
    }
  }

  private void addLargeRequest(WriteAcceptance request) {
    if (largeRequests.isEmpty()) {
      mainLoop.schedule(0, this::advanceLargeRequest);
    }
    largeRequests.add(request);
    waiters.setHasLargeRequest(true);
  }

  private void advanceLargeRequest() {
    long costSteps = 0;
    if (published.isRebasing() && yieldedTurnCount < MAX_YIELDED_TURNS) {
      yieldedTurnCount++;
    } else {
      if (!published.isRebasing()) {
        yieldedTurnCount = 0;
      }
      WriteAcceptance request = largeRequests.getFirst();
      costSteps = request.acceptNextWrites(/* isOwnTurn= */ true);
      closeEntry();
      if (request.replyOrWait()) {
        largeRequests.removeFirst();
      } else if (costSteps >= WriteRunner.SLICE_COST_STEPS) {
        moveSessionToEnd(request.getNextSessionKey());
      }
    }
    waiters.setHasLargeRequest(!largeRequests.isEmpty());
    if (!largeRequests.isEmpty()) {
      mainLoop.schedule(PacingPolicy.computeCostPauseMillis(costSteps), this::advanceLargeRequest);
    }
  }

  private void moveSessionToEnd(SessionKey session) {
    List<WriteAcceptance> moved =
        largeRequests.stream()
            .filter(request -> request.getNextSessionKey().equals(session))
            .toList();
    largeRequests.removeAll(moved);
    largeRequests.addAll(moved);
  }
}
