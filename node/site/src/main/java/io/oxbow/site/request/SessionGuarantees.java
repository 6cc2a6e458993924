package io.oxbow.site.request;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replay.Prediction;
import io.oxbow.service.MarkStamp;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.SessionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares session tokens with the published view, and issues new ones. Owned by the main loop. */
public final class SessionGuarantees {
  private final PublishedView published;

  public SessionGuarantees(PublishedView published) {
    this.published = published;
  }

  /** Returns whether the tentative view, or else the committed one, covers {@code token}. */
  boolean isCovered(SessionToken token, boolean tentative) {

    if (published.getCsn() < token.csn()
        || !published.subtractCommitted(token.commitVector()).isEmpty()
        || !(tentative
            ? published.isPublished(token.readVector()) && !mayHaveReadSuspendedWrite(token)
            : published.subtractCommitted(token.readVector()).isEmpty())) {
      return false;
    }
    for (Mark mark : token.marks()) {
      // A deferred write may be one whose reply was lost, and the view may hold its successors.
      if (tentative && mark.writtenSequence() > 0 && hasDeferredWrite(mark)) {
        return false;
      }
      if (!mark.isCommitted()) {
        SessionState session = published.getSession(mark.session());
        if (tentative
            ? !session.isPublished(mark.writtenSequence())
            : session.getVerdictSequence() < mark.writtenSequence()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the token after a read of the published view, without what has committed since. */
  SessionToken issueReadToken(SessionToken token, boolean tentative) {
    return tentative ? issueReadToken(token, published.getPublishedVector()) : refreshToken(token);
  }

  /** Returns the token after a read that depended on the uncommitted entries of {@code seen}. */
  SessionToken issueReadToken(SessionToken token, VersionVector seen) {
    return refreshToken(token).addReadVector(seen, published.findSuspensionVersion());
  }

  /** Returns the token with the view's CSN, and without what has committed. */
  private SessionToken refreshToken(SessionToken token) {
    VersionVector readVector = published.subtractCommitted(token.readVector());
    List<Mark> marks = new ArrayList<>(token.marks().size());
    for (Mark mark : token.marks()) {
      marks.add(
          mark.isCommitted()
              ? mark
              : refreshStamp(mark)
                  .withSequences(
                      mark.writtenSequence(),
                      Math.max(
                          mark.verdictSequence(),
                          published.getSession(mark.session()).getVerdictSequence())));
    }
    return new SessionToken(
        Math.max(token.csn(), published.getCsn()),
        readVector,
        published.subtractCommitted(token.commitVector()),
        marks,
        readVector.isEmpty() ? 0 : token.suspensionVersion(),
        token.hasSiteWrites(),
        token.droppedCsn());
  }

  /** Replaces a stamp that is deferred or precedes a suspension, if the view runs the write. */
  private Mark refreshStamp(Mark mark) {
    MarkStamp stamp = mark.stamp();
    boolean isOutdated =
        stamp != null
            && (stamp.isDeferred()
                || stamp.suspensionVersion() < published.findSuspensionVersion());
    MarkStamp current = isOutdated ? findStamp(mark) : null;
    return current == null || current.isDeferred() ? mark : mark.withStamp(current);
  }

  /** Returns the token after the client has learnt how far the verdicts of {@code key} reach. */
  SessionToken issueVerdictToken(SessionToken token, SessionKey key) {
    long verdictSequence = published.getSession(key).getVerdictSequence();
    SessionToken refreshed = issueReadToken(token, /* tentative= */ false);
    return verdictSequence == 0
        ? refreshed
        : refreshed.withSiteWrites().withMark(new Mark(key, 0, verdictSequence));
  }

  /** Returns the token after the writes that {@code written} names, which are in the view. */
  SessionToken issueWriteToken(SessionToken token, Collection<Mark> written) {
    SessionToken issued = token.withSiteWrites();
    if (written.size() > SessionToken.MAX_MARKS) {
      for (Mark mark : written) {
        issued = replaceByVector(issued, mark);
      }
      return issueReadToken(issued, /* tentative= */ false);
    }
    for (Mark mark : written) {
      issued = issued.withMark(mark.withStamp(findStamp(mark)));
    }
    issued = issueReadToken(issued, /* tentative= */ false);
    for (int index = 0; index < issued.marks().size() - written.size(); index++) {
      Mark oldest = issued.marks().get(index);
      if (issued.marks().size() > SessionToken.MAX_MARKS && isHeld(oldest)) {
        issued = replaceByVector(issued, oldest);
        index--;
      }
    }
    return issued;
  }

  /** Returns a token that no view covers until the published tail has committed. */
  SessionToken requireCommitOfView(SessionToken token) {
    return token.addCommitVector(published.getPublishedVector());
  }

  /** Returns whether {@code token} may have read a write that the view no longer runs. */
  private boolean mayHaveReadSuspendedWrite(SessionToken token) {
    return !published.subtractCommitted(token.readVector()).isEmpty()
        && token.suspensionVersion() < published.findSuspensionVersion();
  }

  /**
   * The view's copy of a write may wait for a CSN beyond this token's, if another token sent it.
   */
  private boolean hasDeferredWrite(Mark mark) {
    return published.hasDeferredWrite(mark.session())
        || published.readAwaitedCsn(mark.session(), mark.writtenSequence()) != 0;
  }

  /** Returns whether only the running rebase will show the last write of {@code mark}. */
  private boolean isUnexecuted(SessionToken token, Mark mark) {
    SessionState session = published.getSession(mark.session());
    Stamp stamp = session.isInserting() ? session.findStamp(mark.writtenSequence()) : null;
    if (stamp == null) {
      return session.isDecidedInRebase(mark.writtenSequence())
          && token.getVerdictSequence(mark.session()) < mark.writtenSequence();
    }
    Prediction prediction = published.findPrediction(stamp);
    return prediction == null || prediction.outcome() == Outcome.DEFERRED;
  }

  private @Nullable MarkStamp findStamp(Mark mark) {
    Stamp stamp = published.getSession(mark.session()).findStamp(mark.writtenSequence());
    if (stamp == null) {
      return null;
    }
    // A view that has this copy may lack the later one that ran, or that promoted it.
    Prediction prediction = published.findPrediction(stamp);
    boolean isDeferred =
        prediction == null
            || (prediction.outcome() == Outcome.DEFERRED && !published.isLoggedRefusedCall(stamp))
            || hasDeferredWrite(mark)
            || published.hasDeferredOrPromotedWrite(mark.session());
    return new MarkStamp(
        stamp.originId(), stamp.timestamp(), isDeferred, published.findSuspensionVersion());
  }

  private boolean isHeld(Mark mark) {
    SessionState session = published.getSession(mark.session());
    return mark.isCommitted()
        || (!session.isInserting() && session.findStamp(mark.writtenSequence()) != null);
  }

  /** Covers the writes of {@code mark} by the view's vector, which keeps the token small. */
  private SessionToken replaceByVector(SessionToken token, Mark mark) {
    // Until a rebase has run the write, it is unknown whether it defers it.
    boolean isUnexecuted = isUnexecuted(token, mark);
    VersionVector viewVector =
        isUnexecuted ? published.getTargetVector() : published.getPublishedVector();
    boolean deferred = isUnexecuted || hasDeferredWrite(mark);
    List<Mark> marks = new ArrayList<>(token.marks());
    marks.removeIf(
        other ->
            other.session().equals(mark.session())
                && other.writtenSequence() <= mark.writtenSequence());
    return new SessionToken(
            token.csn(),
            token.readVector(),
            token.commitVector(),
            marks,
            token.suspensionVersion(),
            token.hasSiteWrites(),
            token.droppedCsn())
        .addReadVector(viewVector, published.findSuspensionVersion())
        .addCommitVector(deferred ? viewVector : VersionVector.EMPTY);
  }
}
