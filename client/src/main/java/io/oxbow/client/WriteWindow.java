package io.oxbow.client;

import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's unfinished writes, and what to send next. Thread-safe; it never calls the network or
 * the application's listener while it holds its lock.
 *
 * <p>A refused write is replaced by a {@code noop}, so that later ones leave no gap. If an earlier
 * attempt may have been accepted, the two compete for the sequence. Sending the {@code noop} again
 * after the verdict shows which one won: the store answers {@code sequence_reused} if it lost.
 */
final class WriteWindow {
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private final String session;
  private final Outbox outbox;
  private final SessionTokens tokens;
  private final Consumer<Consumer<SessionListener>> events;
  private final NavigableMap<Long, PendingWrite> writes = new TreeMap<>();
  private long nextSequenceToSend;
  private boolean closed;

  /** {@code events} queues a call for the callback thread. */
  WriteWindow(
      String session,
      Outbox outbox,
      SessionTokens tokens,
      Consumer<Consumer<SessionListener>> events) {
    this.session = session;
    this.outbox = outbox;
    this.tokens = tokens;
    this.events = events;
    tokens.addTokens(outbox.getSessionTokens());
    outbox.getWrites().forEach(body -> addPendingWrite(body, true));
  }

  synchronized List<SubmittedWrite> addCalls(List<ProcedureCall> calls) throws IOException {
    if (closed) {
      throw new IllegalStateException("session " + session + " is closed");
    }
    List<WriteBody> bodies = new ArrayList<>();
    for (ProcedureCall call : calls) {
      long sequence = outbox.getNextSequence() + bodies.size();
      bodies.add(call.toBody(session, sequence, outbox.getFinishedSequence()));
    }
    outbox.addWrites(bodies, findDependencyRefusals(bodies, new TreeMap<>()), getTokens());
    notifyAll();
    return bodies.stream().map(body -> addPendingWrite(body, false).handle).toList();
  }

  /** Waits for writes to send. Returns none only after {@link #close}. */
  synchronized List<WriteBody> takeBatch(int maxCount) throws InterruptedException {
    List<WriteBody> batch = new ArrayList<>();
    while (!closed) {
      int batchBytes = 0;
      for (PendingWrite write : writes.tailMap(nextSequenceToSend, true).values()) {
        batchBytes += write.sizeBytes;
        if (batch.size() == Math.min(maxCount, Protocol.MAX_BATCH_WRITES)
            || (batchBytes > MAX_BATCH_BYTES && !batch.isEmpty())) {
          break;
        }
        batch.add(write.getBodyToSend());
        nextSequenceToSend = write.sequence + 1;
      }
      if (!batch.isEmpty()) {
        break;
      }
      wait();
    }
    return batch;
  }

  /** Notes that a node may hold {@code batch} without having said so. */
  synchronized void markPossiblyAccepted(List<WriteBody> batch) {
    for (WriteBody body : batch) {
      PendingWrite write = writes.get(body.sequence());
      if (write != null) {
        write.possiblyAccepted = true;
      }
    }
  }

  synchronized void resendFrom(long sequence) {
    nextSequenceToSend = Math.min(nextSequenceToSend, sequence);
    notifyAll();
  }

  /** Returns the problem that stops the session for now, or null if it can go on at once. */
  synchronized @Nullable Problem applyResults(
      List<WriteBody> batch, List<BatchReply.Result> results) throws IOException {
    for (int index = 0; index < batch.size(); index++) {
      PendingWrite write = writes.get(batch.get(index).sequence());
      if (write == null || write.resolved) {
        continue;
      }
      Problem problem = results.get(index).error();
      if (problem == null) {
        applyAcknowledgement(write, Objects.requireNonNull(results.get(index).write()));
      } else {
        // The node refuses the rest of the batch too, unless its outcome is unknown.
        if (problem.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
          markPossiblyAccepted(batch);
        }
        resendFrom(write.sequence + 1);
        return applyProblem(write, problem) ? null : problem;
      }
    }
    return null;
  }

  /** Takes a prediction or verdict that was not the answer to sending the write. */
  synchronized void applyStatus(WriteReply status) {
    PendingWrite write = writes.get(status.sequence());
    if (write == null || write.resolved) {
      return;
    }
    if (!status.hasVerdict()) {
      if (write.acknowledged) {
        updatePrediction(write, status);
      } else {
        write.predictionInDoubt = true;
      }
      return;
    }
    write.verdict = status;
    if (write.refusal != null && !write.refusal.certain()) {
      resendFrom(write.sequence);
    } else if (write.acknowledged) {
      write.resolved = true;
    }
  }

  synchronized void applyExpiry(long sequence, Problem problem) {
    PendingWrite write = writes.get(sequence);
    if (write != null && !write.resolved) {
      reportRefusal(write, problem);
      write.resolved = true;
    }
  }

  /** Returns the leading writes that need nothing more from the store. They no longer change. */
  synchronized List<PendingWrite> getResolvedPrefix() {
    return writes.values().stream().takeWhile(write -> write.resolved).toList();
  }

  synchronized void finishWrites(long sequence) throws IOException {
    if (!closed) {
      outbox.finishWrites(sequence, getTokens());
      writes.headMap(sequence, true).clear();
      notifyAll();
      outbox.compactIfSparse();
    }
  }

  synchronized long getFinishedSequence() {
    return outbox.getFinishedSequence();
  }

  /** Returns the last unfinished sequence that a node has acknowledged, or 0. */
  synchronized long getLastAcknowledgedSequence() {
    return writes.headMap(nextSequenceToSend, false).descendingMap().values().stream()
        .filter(write -> write.acknowledged)
        .mapToLong(write -> write.sequence)
        .findFirst()
        .orElse(0);
  }

  /** Returns, once, each acknowledged sequence whose prediction must be looked up. */
  synchronized List<Long> takeDoubtfulSequences() {
    List<Long> sequences = new ArrayList<>();
    for (PendingWrite write : writes.values()) {
      if (write.predictionInDoubt && write.acknowledged) {
        write.predictionInDoubt = false;
        sequences.add(write.sequence);
      }
    }
    return sequences;
  }

  synchronized boolean hasVerdict(long sequence) {
    PendingWrite write = writes.get(sequence);
    return write == null || write.resolved;
  }

  synchronized int getPendingCount() {
    return writes.size();
  }

  /** Returns whether the window became empty within {@code timeoutNanos}. */
  synchronized boolean awaitEmpty(long timeoutNanos) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    while (!writes.isEmpty() && !closed && deadlineNanos - System.nanoTime() > 0) {
      wait(Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000));
    }
    return writes.isEmpty();
  }

  /** Saves the session token, releases the outbox, and returns the unfinished writes. */
  synchronized List<SubmittedWrite> close() throws IOException {
    if (closed) {
      return List.of();
    }
    closed = true;
    notifyAll();
    try (outbox) {
      outbox.finishWrites(outbox.getFinishedSequence(), getTokens());
    }
    return writes.values().stream().map(write -> write.handle).toList();
  }

  private PendingWrite addPendingWrite(WriteBody body, boolean possiblyAccepted) {
    PendingWrite write = new PendingWrite(body, possiblyAccepted);
    writes.put(write.sequence, write);
    loadRefusal(write);
    return write;
  }

  private void applyAcknowledgement(PendingWrite write, WriteReply reply) {
    write.acknowledged = true;
    write.possiblyAccepted = true;
    Outbox.Refusal refusal = write.refusal;
    if (reply.hasVerdict()) {
      write.verdict = reply;
      write.resolved = true;
      if (refusal != null) {
        reportRefusal(write, refusal.problem());
      }
    } else if (refusal == null || refusal.certain()) {
      write.resolved = write.verdict != null;
      updatePrediction(write, reply);
    }
  }

  /** Returns whether the problem was dealt with. */
  private boolean applyProblem(PendingWrite write, Problem problem) throws IOException {
    Outbox.Refusal refusal = write.refusal;
    if (problem.hasCode(ErrorCode.SEQUENCE_REUSED) && refusal != null && !refusal.certain()) {
      write.acknowledged = true;
      write.resolved = write.verdict != null;
      return true;
    }
    if (problem.hasCode(ErrorCode.EXPIRED)) {
      applyExpiry(write.sequence, problem);
      return true;
    }
    if (problem.hasCode(ErrorCode.SEQUENCE_REUSED)) {
      // Another client took the sequence, so there is no gap to fill.
      storeRefusal(write, new Outbox.Refusal(problem, true));
      write.resolved = true;
      return true;
    }
    resendFrom(write.sequence);
    Long expectedSequence = problem.expectedSequence();
    if (problem.hasCode(ErrorCode.SEQUENCE_GAP) && expectedSequence != null) {
      resendFrom(expectedSequence);
      // A node that lacks finished writes is behind, and catches up by itself.
      return expectedSequence > outbox.getFinishedSequence() && expectedSequence < write.sequence;
    }
    if (refusal == null && isAboutContent(problem)) {
      storeRefusal(write, new Outbox.Refusal(problem, !write.possiblyAccepted));
      return true;
    }
    return false;
  }

  /** Returns whether sending the same write again cannot succeed. */
  static boolean isAboutContent(Problem problem) {
    return problem.status() == 400 || problem.status() == 403 || problem.status() == 413;
  }

  /** The refusal is durable before the {@code noop} is sent, which a restart must send again. */
  private void storeRefusal(PendingWrite refused, Outbox.Refusal refusal) throws IOException {
    Map<Long, Outbox.Refusal> refusals = new TreeMap<>(Map.of(refused.sequence, refusal));
    List<WriteBody> laterBodies =
        writes.tailMap(refused.sequence, false).values().stream()
            .filter(write -> write.refusal == null)
            .map(write -> write.body)
            .toList();
    if (!closed) {
      outbox.addWrites(List.of(), findDependencyRefusals(laterBodies, refusals), getTokens());
      refusals.keySet().forEach(key -> loadRefusal(Objects.requireNonNull(writes.get(key))));
    }
  }

  /**
   * Adds to {@code refusals} the writes that require a refused one. The store cannot reject them,
   * because it sees a committed {@code noop}.
   */
  private Map<Long, Outbox.Refusal> findDependencyRefusals(
      List<WriteBody> bodies, Map<Long, Outbox.Refusal> refusals) {
    for (WriteBody body : bodies) {
      for (long required : Objects.requireNonNullElse(body.requires(), List.<Long>of())) {
        if (refusals.containsKey(required) || outbox.findRefusal(required) != null) {
          String detail = "required sequence " + required + " was refused";
          Problem problem =
              new Problem(409, "dependency_rejected", detail, "requires", false, null);
          PendingWrite write = writes.get(body.sequence());
          refusals.put(
              Objects.requireNonNull(body.sequence()),
              new Outbox.Refusal(problem, write == null || !write.possiblyAccepted));
        }
      }
    }
    return refusals;
  }

  private void loadRefusal(PendingWrite write) {
    Outbox.Refusal refusal = outbox.findRefusal(write.sequence);
    write.refusal = refusal;
    if (refusal != null && refusal.certain()) {
      reportRefusal(write, refusal.problem());
    }
  }

  private void reportRefusal(PendingWrite write, Problem problem) {
    if (write.finalProblem == null) {
      write.finalProblem = problem;
      events.accept(
          listener -> {
            write.handle.completeWithFailure(new RefusedException(problem));
            listener.onRefusal(write.body, problem);
          });
    }
  }

  private void updatePrediction(PendingWrite write, WriteReply prediction) {
    WriteReply previous = write.prediction;
    if (write.refusal != null) {
      return;
    }
    write.prediction = prediction;
    if (previous != null
        && (previous.outcome() != prediction.outcome()
            || !Objects.equals(previous.result(), prediction.result()))) {
      events.accept(listener -> listener.onPredictionChanged(write.body, prediction));
    }
  }

  /** Returns the handle to acknowledge for {@code sequence}, or null for a replaced write. */
  synchronized @Nullable SubmittedWrite findAcknowledgedHandle(long sequence) {
    PendingWrite write = writes.get(sequence);
    return write != null && write.acknowledged && write.refusal == null ? write.handle : null;
  }

  private List<String> getTokens() {
    return tokens.takeSnapshot().tokens();
  }
}
