package io.oxbow.site.request;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.SessionState;
import io.oxbow.site.replica.TentativeRunner;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Relates the writes of one request to their predecessors: whether a write may enter the log, and
 * whether the published view can predict it. Owned by the main loop.
 */
final class SessionOrder {
  private final PublishedView published;
  private final RequestContext context;
  private final Map<String, SessionKey> sessionKeys = new HashMap<>();

  SessionOrder(PublishedView published, RequestContext context) {
    this.published = published;
    this.context = context;
  }

  SessionState getSession(String name) {
    return published.getSession(
        sessionKeys.computeIfAbsent(name, _ -> SessionKey.of(context.caller().principal(), name)));
  }

  boolean isBehindToken() {
    return published.getCsn() < context.token().csn();
  }

  /** Returns whether the running rebase inserts writes that may precede the write. */
  boolean followsInsertion(SessionState session, WriteRequest request) {
    return session.isInserting()
        || published.getSession(getPredecessorSession(session, request)).isInserting();
  }

  /** Returns whether this node has the write, or a later one of its session. */
  static boolean isOvertaken(SessionState session, WriteRequest request) {
    return request.sequence() <= session.getLastSequence()
        || session.isDecidedInRebase(request.sequence());
  }

  /** Returns whether the predecessor, if there is one, has committed or is in the tail. */
  boolean holdsPredecessor(SessionState session, WriteRequest request) {
    if (request.link() == null) {
      return request.sequence() <= session.getLastSequence() + 1;
    }
    WriteId previous = findLinkedWrite(request);
    return previous == null || getSession(previous.session()).holdsWrite(previous.sequence());
  }

  /** Refuses a write that could commit before its predecessor. */
  @Nullable Refusal checkPredecessor(SessionState session, WriteRequest request) {
    if (holdsPredecessor(session, request)
        || context.showsPredecessorVerdict(request)
        || isPredecessorDecidedInRebase(session, request)) {
      return null;
    }
    WriteId previous = findLinkedWrite(request);
    long lastSequence =
        Math.max(session.getLastSequence(), context.token().getVerdictSequence(session.getKey()));
    return previous == null
        ? Refusal.createSequenceGap(request.sequence(), lastSequence + 1)
        : Refusal.createLinkGap(previous);
  }

  /**
   * Returns the CSN before which a view would show the write without its predecessors, or 0. A
   * client that has dropped its read guarantees gets predictions again.
   */
  long getAwaitedCsn(SessionState session, WriteRequest request) {
    if (isOvertaken(session, request)) {
      // No view ever runs a write that its session has overtaken.
      return 0;
    }
    if (!holdsPredecessor(session, request)) {
      return isPredecessorDecidedInRebase(session, request)
          ? published.getTargetPrefix().getCsn()
          : context.token().csn();
    }
    if (followsInsertion(session, request)) {
      // The view does not show whether the predecessor waits, so the write follows it anywhere.
      return isPredecessorFromAnotherSet(session, request)
          ? published.getCsn()
          : TentativeRunner.INITIAL_CSN;
    }
    long inheritedCsn = getInheritedCsn(session, request);
    // A peer has what committed through this replica set before the write, but maybe nothing else.
    // A CSN that is already reached also lets the write run behind an earlier one that waits.
    if (inheritedCsn != 0) {
      return inheritedCsn;
    }
    if (isPredecessorFromAnotherSet(session, request)
        || getPredecessorsAwaitedCsn(session, request) != 0) {
      return published.getCsn();
    }
    // It is deferred behind a suspended predecessor, and must run once that has committed.
    WriteId predecessor = request.getPredecessor();
    return predecessor != null
            && published.isSuspendedFollower(
                getPredecessorSession(session, request), predecessor.sequence())
        ? TentativeRunner.INITIAL_CSN
        : 0;
  }

  /** Returns the CSN for which any predecessor in the tail waits, or 0. */
  long getPredecessorsAwaitedCsn(SessionState session, WriteRequest request) {
    return published.readAwaitedCsn(getPredecessorSession(session, request));
  }

  /** Returns whether the view lacks the effects of a predecessor that is in the tail. */
  boolean hasDeferredPredecessor(SessionState session, WriteRequest request) {
    SessionKey key = getPredecessorSession(session, request);
    WriteId predecessor = request.getPredecessor();
    boolean isWaiting =
        published.readAwaitedCsn(key) != 0
            && (predecessor == null
                || published.findFallbackPrediction(key, predecessor.sequence()) == null);
    return isWaiting || published.hasDeferredWrite(key);
  }

  /**
   * Returns whether the view may lack a decided write of the client, for which no later write waits
   * because the client has dropped its read guarantees or lost its token.
   *
   * @param closeEntry puts the accepted writes in the log, from which one may have to be read
   */
  boolean skipsDecidedWrite(SessionState session, WriteRequest request, Runnable closeEntry) {
    SessionToken token = context.token();
    if (published.getCsn() < token.droppedCsn()) {
      return true;
    }
    if (!holdsPredecessor(session, request)) {
      return !isAwaited(session, request.getPredecessor(), token.csn());
    }
    long sequence =
        Math.max(token.getVerdictSequence(session.getKey()), request.acknowledgedSequence());
    Stamp stamp = session.holdsWrite(sequence) ? null : session.findStamp(sequence + 1);
    if (stamp == null) {
      return false;
    }
    closeEntry.run();
    Write successor = published.readWrite(stamp);
    return !isAwaited(session, successor.getPredecessor(), successor.getAwaitedCsn());
  }

  /**
   * Returns whether a view that has reached {@code awaitedCsn} is known to have {@code decided}.
   */
  private boolean isAwaited(SessionState session, @Nullable WriteId decided, long awaitedCsn) {
    if (decided == null) {
      return true;
    }
    SessionKey key = session.getKey().withSession(decided.session());
    return published.getSession(key).holdsWrite(decided.sequence())
        || (awaitedCsn != 0 && decided.sequence() <= context.token().getVerdictSequence(key));
  }

  /**
   * Returns whether this node would know of any commit of the write, whatever its age. A write
   * commits after its predecessor, so its marks do not expire first.
   *
   * @param closeEntry as for {@link #skipsDecidedWrite}
   */
  boolean hasUnexpiredPredecessor(SessionState session, WriteRequest request, Runnable closeEntry) {
    WriteId predecessor = request.getPredecessor();
    if (predecessor == null) {
      return false;
    }
    SessionState owner = published.getSession(getPredecessorSession(session, request));
    Stamp stamp = owner.findStamp(predecessor.sequence());
    if (stamp == null) {
      return owner.holdsWrite(predecessor.sequence());
    }
    // A predecessor that no view runs may itself be the copy of an expired write.
    closeEntry.run();
    return TentativeRunner.isRunnable(published.readWrite(stamp));
  }

  private boolean isPredecessorDecidedInRebase(SessionState session, WriteRequest request) {
    WriteId predecessor = request.getPredecessor();
    return predecessor != null
        && published
            .getSession(getPredecessorSession(session, request))
            .isDecidedInRebase(predecessor.sequence());
  }

  private long getInheritedCsn(SessionState session, WriteRequest request) {
    WriteId predecessor = request.getPredecessor();
    SessionKey key = getPredecessorSession(session, request);
    long csn = predecessor == null ? 0 : published.readAwaitedCsn(key, predecessor.sequence());
    SessionToken.Mark mark = csn == 0 ? null : context.token().findMark(key);
    boolean hasDroppedGuarantees = mark != null && mark.writtenSequence() == 0 && !isBehindToken();
    return hasDroppedGuarantees ? 0 : csn;
  }

  private boolean isPredecessorFromAnotherSet(SessionState session, WriteRequest request) {
    WriteId predecessor = request.getPredecessor();
    if (predecessor == null) {
      return false;
    }
    SessionState owner = request.link() == null ? session : getSession(predecessor.session());
    return predecessor.sequence() <= owner.getVerdictSequence()
        && predecessor.sequence() != owner.getLastLoggedSequence()
        && published.getPrefix().getSetReader().findRun(owner.getKey(), predecessor.sequence())
            == null;
  }

  private static SessionKey getPredecessorSession(SessionState session, WriteRequest request) {
    WriteId previous = findLinkedWrite(request);
    return previous == null ? session.getKey() : session.getKey().withSession(previous.session());
  }

  private static @Nullable WriteId findLinkedWrite(WriteRequest request) {
    WriteLink link = request.link();
    return link == null ? null : link.previous();
  }
}
