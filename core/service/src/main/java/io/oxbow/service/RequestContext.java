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
