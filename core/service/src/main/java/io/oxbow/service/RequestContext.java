package io.oxbow.service;

import io.oxbow.engine.Caller;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request, and the session token that came with it.
 *
 * @param validationScope the only {@link ValidationScope} in which its writes may be accepted
 */
public record RequestContext(Caller caller, SessionToken token, @Nullable String validationScope) {
  public RequestContext(Caller caller, SessionToken token) {
    this(caller, token, null);
  }

  /** Returns whether the token shows that the client's write with that id has other content. */
  public boolean isOtherWrite(WriteStatus status) {
    SessionToken.Mark mark = token.findMark(SessionKey.of(caller.principal(), status.session()));
    return mark != null && mark.hashes().isOtherContent(status.sequence(), status.contentHash());
  }

  /** Returns {@code status}, or what it implies for the client's write if it is another write's. */
  public WriteStatus getOwnStatus(WriteStatus status) {
    return isOtherWrite(status) ? status.forOtherContent() : status;
  }

  /** Returns whether the client shows that it has the verdict of the write's predecessor. */
  public boolean showsPredecessorVerdict(WriteRequest request) {
    WriteId predecessor = request.getPredecessor();
    if (predecessor == null) {
      return false;
    }
    SessionKey session = SessionKey.of(caller.principal(), predecessor.session());
    return predecessor.sequence() <= token.getVerdictSequence(session)
        || (request.link() != null && predecessor.sequence() <= request.acknowledgedSequence());
  }
}
