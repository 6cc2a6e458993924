package io.oxbow.site.replica;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.TentativeView;
import io.oxbow.site.log.TentativeLog;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a received write enters the view, given the other copies of it that retries have put
 * into the tail: as the copy that runs, as a fallback, by a promotion, or not at all. Owned by the
 * main loop.
 */
final class WritePlacement {
  private final TentativeLog tail;
  private final SessionTable sessions;
  private final TentativeRunner runner;
  private final TentativeView view;

  /** The published prefix. */
  private final Supplier<CommittedPrefix> prefix;

  WritePlacement(Replica.Parts parts, Supplier<CommittedPrefix> prefix) {
    this.tail = parts.tail();
    this.sessions = parts.sessions();
    this.runner = parts.runner();
    this.view = parts.view();
    this.prefix = prefix;
  }

  /** Returns whether some write of the view may wait for a later CSN. */
  boolean mayAwaitCommits() {
    return prefix.get().getCsn() < runner.getHighestAwaitedCsn();
  }

  /** Gives {@code appender} what the view needs of {@code write}, which sorts after all of it. */
  void appendReceivedWrite(Stamp stamp, Write write, Consumer<Write> appender) {
    SessionState session = sessions.getSession(write.getSessionKey());
    if (write.getSequence() > session.getVerdictSequence()
        && session.findStamp(write.getSequence()) == null) {
      appender.accept(write);
      session.putStamp(write.getSequence(), stamp);
      return;
    }
    addOtherCopy(write, stamp);
    Stamp first = noteOtherCopy(session, write);
    if (first != null && needsFallback(tail.readWrite(first), write)) {
      appender.accept(createFallback(stamp, write));
    }
  }

  /** Returns whether one of {@code writes} needs a promotion that the view lacks. */
  boolean promotesFirstCopy(List<Write> writes) {
    for (Write write : writes) {
      Stamp first = findUncommittedCopy(sessions.getSession(write.getSessionKey()), write);
      if (first != null
          && view.getPromotion(first) == Promotion.NONE
          && needsPromotion(tail.readWrite(first), write)) {
        return true;
      }
    }
    return false;
  }

  void addOtherCopy(Write write, Stamp stamp) {
    sessions.getOtherCopies().addCopy(write.getSessionKey(), write.getSequence(), stamp);
  }

  /** Returns the tail's copies of a write that has its verdict. */
  List<Write> listUncommittedCopies(SessionKey session, long sequence) {
    // The session still names a copy if only the commit group, or the running rebase, has decided.
    return Stream.concat(
            Stream.ofNullable(sessions.getSession(session).findStamp(sequence)),
            sessions.getOtherCopies().listStamps(session, sequence).stream())
        .filter(tail::holdsWrite)
        .map(tail::readWrite)
        .toList();
  }

  /** Notes a received {@code write}, and returns the session's uncommitted copy of it, if any. */
  private @Nullable Stamp noteOtherCopy(SessionState session, Write write) {
    Stamp stamp = findUncommittedCopy(session, write);
    if (stamp != null) {
      session.markOtherCopy(write.getSequence());
    }
    return stamp;
  }

  private @Nullable Stamp findUncommittedCopy(SessionState session, Write write) {
    Stamp stamp = session.findStamp(write.getSequence());
    return stamp == null || stamp.timestamp() <= prefix.get().readTimestamp(stamp.originId())
        ? null
        : stamp;
  }

  private static boolean needsPromotion(Write firstCopy, Write laterCopy) {
    return !TentativeRunner.isRunnable(firstCopy) && TentativeRunner.isRunnable(laterCopy);
  }

  /** Only a copy that its session had overtaken can precede its predecessor. */
  private Rebase.PromotedCopy promoteCopy(Stamp stamp, Write copy) {
    WriteId predecessor = copy.getPredecessor();
    boolean followsPredecessor = true;
    if (predecessor != null) {
      SessionState session =
          sessions.getSession(copy.getSessionKey().withSession(predecessor.session()));
      Stamp predecessorStamp = session.findStamp(predecessor.sequence());
      followsPredecessor =
          predecessor.sequence() <= session.getNextVerdictSequence()
              || (predecessorStamp != null && predecessorStamp.compareTo(stamp) < 0);
    }
    return new Rebase.PromotedCopy(
        stamp, followsPredecessor ? Promotion.IN_POSITION : Promotion.AS_FALLBACK);
  }

  /** The first copy is runnable or promoted, so an unrunnable fallback may run too. */
  private Write createFallback(Stamp stamp, Write copy) {
    return TentativeRunner.isRunnable(copy)
        ? copy.asFallback()
        : copy.asFallback().withPromotion(promoteCopy(stamp, copy).promotion());
  }

  private boolean needsFallback(Write firstCopy, Write laterCopy) {
    return mayDefer(firstCopy) || needsPromotion(firstCopy, laterCopy);
  }

  /** Returns whether the view needs later copies as fallbacks for {@code firstCopy}. */
  private boolean mayDefer(Write firstCopy) {
    return TentativeRunner.isRunnable(firstCopy)
        && (mayAwaitCommits() || firstCopy.getPredictedOutcome() == Outcome.DEFERRED);
  }

  /** Adds what a rebase must insert and remove for {@code write}, which sorts into the view. */
  void collectInsertion(
      Stamp stamp,
      Write write,
      long targetCsn,
      Collection<Rebase.Insertion> insertions,
      Collection<Stamp> removals) {
    SessionState session = sessions.getSession(write.getSessionKey());
    Stamp otherCopy = session.findStamp(write.getSequence());
    boolean hasUncommittedCopy = noteOtherCopy(session, write) != null;
    if (write.getSequence() <= session.getNextVerdictSequence()) {
      addOtherCopy(write, stamp);
      return;
    }
    if (otherCopy != null) {
      addOtherCopy(write, otherCopy.compareTo(stamp) < 0 ? stamp : otherCopy);
    }
    boolean isWaiting = write.getRequiredCsn() > targetCsn;
    if (otherCopy != null && otherCopy.compareTo(stamp) < 0) {
      Write first = hasUncommittedCopy ? tail.readWrite(otherCopy) : null;
      if (first != null && needsFallback(first, write)) {
        Rebase.PromotedCopy promoted =
            needsPromotion(first, write) ? promoteCopy(otherCopy, first) : null;
        insertions.add(
            new Rebase.Insertion(stamp, createFallback(stamp, write), isWaiting, null, promoted));
      }
      return;
    }
    boolean keepsOtherCopy = hasUncommittedCopy && mayDefer(write);
    Rebase.PromotedCopy promoted = null;
    if (otherCopy != null && hasUncommittedCopy && !TentativeRunner.isRunnable(write)) {
      keepsOtherCopy = TentativeRunner.isRunnable(tail.readWrite(otherCopy));
      if (keepsOtherCopy || view.getPromotion(otherCopy) != Promotion.NONE) {
        promoted = promoteCopy(stamp, write);
      }
    } else if (otherCopy != null && keepsOtherCopy) {
      Write displaced = tail.readWrite(otherCopy);
      promoted = TentativeRunner.isRunnable(displaced) ? null : promoteCopy(otherCopy, displaced);
    }
    if (otherCopy != null && !keepsOtherCopy) {
      removals.add(otherCopy);
    }
    session.markInserting();
    session.putStamp(write.getSequence(), stamp);
    insertions.add(
        new Rebase.Insertion(
            stamp,
            write,
            isWaiting || keepsOtherCopy,
            keepsOtherCopy ? otherCopy : null,
            promoted));
  }
}
