package io.oxbow.server.http;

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
record ForeignMarks(List<Mark> marks) {
  static final ForeignMarks NONE = new ForeignMarks(List.of());

  static ForeignMarks find(SessionToken token, String principal) {
    List<Mark> marks = new ArrayList<>(token.marks());
    marks.removeIf(mark -> mark.session().getPrincipal().equals(principal));
    return new ForeignMarks(marks);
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

  /** Omits the stamps, since {@code token} has them until they have committed. */
  SessionToken addTo(SessionToken token) {
    return marks.isEmpty()
        ? token
        : SessionToken.EMPTY
            .withMarks(marks.stream().map(mark -> mark.withStamp(null)).toList())
            .merge(token);
  }
}
