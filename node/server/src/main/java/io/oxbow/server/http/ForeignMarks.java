package io.oxbow.server.http;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.service.MarkStamp;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * The marks of a session token that name other principals' sessions. A token has no signature, so
 * the service never gets them: whether a view covers one would reveal that session's progress. It
 * gets their stamps in the token's vectors, which name no session.
 */
record ForeignMarks(SessionToken requestToken, List<Mark> marks) {
  static final ForeignMarks NONE = new ForeignMarks(SessionToken.EMPTY, List.of());

  static ForeignMarks find(SessionToken token, String principal) {
    List<Mark> marks = new ArrayList<>(token.marks());
    marks.removeIf(mark -> mark.session().getPrincipal().equals(principal));
    return new ForeignMarks(token, marks);
  }

  SessionToken removeFrom(SessionToken token) {
    if (marks.isEmpty()) {
      return token;
    }
    List<Mark> ownMarks = new ArrayList<>(token.marks());
    ownMarks.removeAll(new HashSet<>(marks));
    SessionToken result = token.withMarks(ownMarks);
    for (Mark mark : marks) {
      MarkStamp stamp = mark.stamp();
      result = stamp == null ? result : stamp.addTo(result);
    }
    return result;
  }

  /**
   * Returns the response's token. The owner's verdict ends a stamp but not a vector, so the stamps
   * stay in the vectors only if the response has built on them.
   *
   * @param token the service's last token, or else the result of {@link #removeFrom}
   */
  SessionToken addTo(SessionToken token, boolean hasServedRead) {
    if (marks.isEmpty()) {
      return token;
    }
    return evictMarks(restoreMarks(token, hasServedRead));
  }

  /**
   * Replaces the oldest marks beyond {@link SessionToken#MAX_MARKS} by their stamps. Only its owner
   * can learn that a mark has committed, and may never send the token again.
   */
  private SessionToken evictMarks(SessionToken token) {
    List<Mark> kept = new ArrayList<>(token.marks());
    SessionToken result = token;
    for (Mark foreign : marks) {
      Mark mark = kept.size() > SessionToken.MAX_MARKS ? token.findMark(foreign.session()) : null;
      MarkStamp stamp = mark == null ? null : mark.stamp();
      if (stamp != null) {
        kept.remove(mark);
        result = stamp.addTo(result);
      }
    }
    return result.withMarks(kept);
  }

  private SessionToken restoreMarks(SessionToken token, boolean hasServedRead) {
    SessionToken stamped = removeFrom(requestToken);
    if (hasServedRead
        || !stamped.readVector().dominates(token.readVector())
        || !stamped.commitVector().dominates(token.commitVector())) {
      return SessionToken.EMPTY
          .withMarks(
              marks.stream()
                  .map(mark -> mark.stamp() == null ? mark : mark.withStamp(MarkStamp.COVERED))
                  .toList())
          .merge(token);
    }
    // An element that token lacks has committed.
    VersionVector readVector =
        requestToken.readVector().subtract(stamped.readVector().subtract(token.readVector()));
    VersionVector commitVector =
        requestToken.commitVector().subtract(stamped.commitVector().subtract(token.commitVector()));
    return SessionToken.EMPTY
        .withMarks(marks)
        .merge(
            new SessionToken(
                token.csn(),
                readVector,
                commitVector,
                token.marks(),
                requestToken.suspensionVersion(),
                token.hasSiteWrites(),
                token.droppedCsn()));
  }
}
