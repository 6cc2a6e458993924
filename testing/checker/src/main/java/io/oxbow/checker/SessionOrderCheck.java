package io.oxbow.checker;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.HistoryEvent.Acknowledgement;
import io.oxbow.checker.history.HistoryEvent.Prediction;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.SessionContext;
import io.oxbow.checker.history.HistoryEvent.Submission;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.InitialRecords;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Visits each session's writes in sequence order. It checks that every acknowledged write has one
 * unchanging verdict and that sessions commit in order, and passes each write with its verdict on
 * to {@link CommitOrderCheck}.
 */
final class SessionOrderCheck implements AutoCloseable {
  // A sort key is (session index, sequence, rank). A write sorts before its verdicts, and those
  // before the reads that must include it.
  private static final int RANK_BITS = 2;
  private static final int SEQUENCE_BITS = 31;
  private static final int WRITE_RANK = 0;
  private static final int VERDICT_RANK = 1;
  private static final int READ_RANK = 2;

  private static final class Session {
    final String name;
    final long index;
    long acknowledgedSequence;
    long lastExclusiveReadSequence = -1;

    Session(String name, long index) {
      this.name = name;
      this.index = index;
    }
  }

  private final CheckResult result;
  private final EventSorter sorter;
  private final CommitOrderCheck commitOrderCheck;
  private final LinkCheck linkCheck;
  private final RestoreCheck restoreCheck;
  private final InitialRecords initialRecords;
  private final Map<String, Session> sessionsByName = new HashMap<>();
  private final List<Session> sessions = new ArrayList<>();
  private @Nullable SessionCursor cursor;

  SessionOrderCheck(
      CheckResult result,
      EventSorter sorter,
      CommitOrderCheck commitOrderCheck,
      LinkCheck linkCheck,
      RestoreCheck restoreCheck,
      InitialRecords initialRecords) {
    this.initialRecords = initialRecords;
    this.restoreCheck = restoreCheck;
    this.result = result;
    this.sorter = sorter;
    this.linkCheck = linkCheck;
    this.commitOrderCheck = commitOrderCheck;
  }

  void addWrite(Write write, EncodedEvent encoded) {
    addEvent(getSession(write.session()), write.sequence(), WRITE_RANK, encoded);
  }

  void addVerdict(Verdict verdict, EncodedEvent encoded) {
    addEvent(getSession(verdict.session()), verdict.sequence(), VERDICT_RANK, encoded);
  }

  /** Adds a submission of a write, or the prediction that answered one. */
  void addAttempt(String session, long sequence, EncodedEvent encoded) {
    addEvent(getSession(session), sequence, VERDICT_RANK, encoded);
  }

  void addAcknowledgement(Acknowledgement acknowledgement) {
    Session session = getSession(acknowledgement.session());
    session.acknowledgedSequence =
        Math.max(session.acknowledgedSequence, acknowledgement.sequence());
  }

  void addRead(Read read, EncodedEvent encoded) {
    SessionContext context = read.context();
    if (read.csn() < context.minimumCsn()) {
      result.addViolation(
          Check.SESSION_GUARANTEES, "the view is older than the token's CSN: " + read);
    }
    Session session = getSession(context.session());
    if (read.isTentativeView() && context.isExclusive()) {
      session.lastExclusiveReadSequence =
          Math.max(session.lastExclusiveReadSequence, context.issuedSequence());
      addEvent(session, context.writtenSequence(), READ_RANK, encoded);
    } else if (!read.isTentativeView() && context.writtenSequence() > 0) {
      addEvent(session, context.writtenSequence(), READ_RANK, encoded);
    }
  }

  void checkSessions() {
    sorter.drainEvents(this::visitEvent);
    if (cursor != null) {
      cursor.finishSession();
    }
  }

  @Override
  public void close() {
    sorter.close();
  }

  private Session getSession(String name) {
    Session session = sessionsByName.get(name);
    if (session == null) {
      session = new Session(name, sessions.size());
      sessionsByName.put(name, session);
      sessions.add(session);
    }
    return session;
  }

  private void addEvent(Session session, long sequence, int rank, EncodedEvent encoded) {
    if (sequence >>> SEQUENCE_BITS != 0) {
      throw new MalformedDataException(
          "sequence " + sequence + " of " + session.name + " exceeds " + SEQUENCE_BITS + " bits");
    }
    sorter.addEvent((((session.index << SEQUENCE_BITS) | sequence) << RANK_BITS) | rank, encoded);
  }

  private void visitEvent(EncodedEvent encoded, long key) {
    Session session = sessions.get((int) (key >>> (SEQUENCE_BITS + RANK_BITS)));
    if (cursor == null || cursor.session != session) {
      if (cursor != null) {
        cursor.finishSession();
      }
      cursor = new SessionCursor(session);
    }
    switch (encoded.event()) {
      case Write _ -> cursor.visitWrite(encoded);
      case Verdict verdict -> cursor.visitVerdict(verdict, encoded);
      case Read read -> cursor.visitRead(read);
      case Submission submission -> {
        if (cursor.isOpen(submission.sequence())) {
          cursor.predictionCheck.addSubmission();
        }
      }
      case Prediction prediction -> {
        if (cursor.isOpen(prediction.sequence())) {
          cursor.predictionCheck.addPrediction(prediction);
        }
      }
      default -> throw new IllegalStateException("unexpected event " + encoded.event());
    }
  }

  /** The position within one session. A write stays open until its verdicts have been visited. */
  private final class SessionCursor {
    private final Session session;
    private final ExclusiveReadCheck exclusiveReadCheck =
        new ExclusiveReadCheck(result, initialRecords);
    private final PredictionCheck predictionCheck = new PredictionCheck(result);
    private final BitSet rejectedSequences = new BitSet();
    private @Nullable EncodedEvent openWrite;
    private @Nullable Verdict openVerdict;
    private @Nullable EncodedEvent encodedVerdict;
    private final List<Verdict> lostVerdicts = new ArrayList<>();

    private long lastSequence;
    private long lastCsn;

    SessionCursor(Session session) {
      this.session = session;
    }

    void visitWrite(EncodedEvent encoded) {
      closeWrite();
      Write write = (Write) encoded.event();
      if (write.sequence() <= lastSequence
          || (write.sequence() > lastSequence + 1 && !linkCheck.hasLink(write))) {
        throw new MalformedDataException(
            "the history is incomplete: %s follows sequence %d".formatted(write, lastSequence));
      }
      result.incrementCount(Counter.WRITES);
      lastSequence = write.sequence();
      openWrite = encoded;
    }

    boolean isOpen(long sequence) {
      return openWrite != null && sequence == lastSequence;
    }

    void visitVerdict(Verdict verdict, EncodedEvent encoded) {
      if (!isOpen(verdict.sequence())) {
        result.addViolation(Check.EXACTLY_ONE_VERDICT, "no client issued the write of " + verdict);
        return;
      }
      if (restoreCheck.isLost(verdict.csn())) {
        lostVerdicts.add(verdict);
        return;
      }
      predictionCheck.addVerdict(verdict);
      if (openVerdict != null) {
        compareVerdicts(openVerdict, verdict);
        // The model takes a call's choice from its verdict, so it needs one with its detail.
        if (!openVerdict.mayHideDetail(verdict.detail()) || openVerdict.csn() != verdict.csn()) {
          return;
        }
      }
      openVerdict = verdict;
      encodedVerdict = encoded;
      if (verdict.outcome() == RecordedOutcome.DEFERRED
          || verdict.isCommitted() == (verdict.outcome() == RecordedOutcome.CONFLICT)) {
        result.addViolation(Check.EXACTLY_ONE_VERDICT, "status contradicts outcome: " + verdict);
      }
    }

    private void addExecution(EncodedEvent write, Verdict verdict, EncodedEvent encoded) {
      if (!linkCheck.isSkipped(session.name, lastSequence)) {
        checkOrder(verdict);
      }
      rejectedSequences.set((int) lastSequence, !verdict.isCommitted());
      if (lostVerdicts.stream().anyMatch(lost -> RestoreCheck.repeatsRejection(lost, verdict))) {
        commitOrderCheck.addRepeatedRejection(verdict.csn(), write, encoded);
      } else {
        commitOrderCheck.addExecution(
            verdict.csn(), write, encoded, isDependencyRejected((Write) write.event()));
      }
    }

    private void checkOrder(Verdict verdict) {
      if (restoreCheck.isListedAsLate(verdict)) {
        return;
      }
      long previousCsn = lastCsn;
      lastCsn = verdict.csn();
      if (verdict.csn() <= previousCsn) {
        result.addViolation(
            Check.SESSION_GUARANTEES, verdict + " precedes its predecessor at CSN " + previousCsn);
      }
    }

    void visitRead(Read read) {
      closeWrite();
      if (restoreCheck.isLost(read.csn())) {
        return;
      }
      if (read.isTentativeView()) {
        exclusiveReadCheck.addRead(read, lastSequence);
      } else if (read.csn() < lastCsn) {
        result.addViolation(
            Check.SESSION_GUARANTEES, "the view lacks the write at CSN " + lastCsn + ": " + read);
      }
    }

    void finishSession() {
      closeWrite();
      exclusiveReadCheck.finishSession();
    }

    private void closeWrite() {
      if (openWrite == null) {
        return;
      }
      if (openVerdict != null) {
        addExecution(openWrite, openVerdict, Objects.requireNonNull(encodedVerdict));
      }
      lostVerdicts.forEach(lost -> restoreCheck.checkRecovery(lost, openVerdict));
      lostVerdicts.clear();
      Write write = (Write) openWrite.event();
      predictionCheck.finishWrite(write);
      boolean isSkipped = linkCheck.isSkipped(session.name, write.sequence());
      if (openVerdict == null && !isSkipped && write.sequence() <= session.acknowledgedSequence) {
        result.addViolation(Check.EXACTLY_ONE_VERDICT, "no verdict for acknowledged " + write);
      }
      if (write.sequence() <= session.lastExclusiveReadSequence + 1) {
        exclusiveReadCheck.applyWrite(
            write,
            isDependencyRejected(write) || (isSkipped && openVerdict == null),
            openVerdict == null ? Long.MAX_VALUE : openVerdict.csn());
      }
      openWrite = null;
      openVerdict = null;
    }

    private boolean isDependencyRejected(Write write) {
      for (long requiredSequence : write.requires()) {
        if (rejectedSequences.get((int) requiredSequence)) {
          return true;
        }
      }
      return false;
    }

    private void compareVerdicts(Verdict first, Verdict second) {
      result.incrementCount(Counter.REPEATED_VERDICTS);
      Check check;
      if (first.csn() != second.csn()) {
        boolean isRetry = first.isRetryResponse() || second.isRetryResponse();
        check = isRetry ? Check.AT_MOST_ONCE : Check.COMMIT_IS_DURABLE;
      } else if (first.isCommitted() != second.isCommitted()
          || first.outcome() != second.outcome()
          || !(Objects.equals(first.detail(), second.detail())
              || first.mayHideDetail(second.detail())
              || second.mayHideDetail(first.detail()))) {
        check = Check.EXACTLY_ONE_VERDICT;
      } else {
        return;
      }
      result.addViolation(check, "one write has both " + first + " and " + second);
    }
  }
}
