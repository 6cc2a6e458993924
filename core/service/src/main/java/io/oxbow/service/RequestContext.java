package io.oxbow.service;

import io.oxbow.engine.Caller;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteRequest;

/** Who sent a request, and the session token that came with it. */
public record RequestContext(Caller caller, SessionToken token) {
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
