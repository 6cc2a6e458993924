package io.oxbow.service;

import io.oxbow.engine.builtin.CredentialSelector;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request, and the session token that came with it.
 *
 * @param validationScope the only {@link ValidationScope} in which its writes may be accepted
 * @param isKnownName whether its writes may revoke or block a name without {@code force}
 * @param contentHash in the look-up of one write, the hash of the write that the client means
 * @param denial why no write of the request may run, although it may be listed as rejected
 */
public record RequestContext(
    Caller caller,
    SessionToken token,
    @Nullable String validationScope,
    Predicate<CredentialSelector> isKnownName,
    @Nullable Long contentHash,
    @Nullable Refusal denial) {
  public RequestContext(Caller caller, SessionToken token, @Nullable String validationScope) {
    this(caller, token, validationScope, _ -> true, null, null);
  }

  public RequestContext(Caller caller, SessionToken token) {
    this(caller, token, null);
  }

  public RequestContext withKnownNames(Predicate<CredentialSelector> isKnown) {
    return new RequestContext(caller, token, validationScope, isKnown, contentHash, denial);
  }

  public RequestContext withContentHash(@Nullable Long hash) {
    return new RequestContext(caller, token, validationScope, isKnownName, hash, denial);
  }

  public RequestContext withDenial(@Nullable Refusal refusal) {
    return new RequestContext(caller, token, validationScope, isKnownName, contentHash, refusal);
  }

  /** Returns whether the request shows that the client's write with that id has other content. */
  public boolean isOtherWrite(WriteStatus status) {
    if (contentHash != null) {
      return contentHash != status.contentHash();
    }
    SessionToken.Mark mark = token.findMark(SessionKey.of(caller.principal(), status.session()));
    return mark != null && mark.hashes().isOtherContent(status.sequence(), status.contentHash());
  }

  /** Returns {@code status}, or what it implies for the client's write if it is another write's. */
  public WriteStatus getOwnStatus(WriteStatus status) {
    return isOtherWrite(status) ? status.forOtherContent() : status;
  }

  /**
   * Refuses one session's {@code statuses} if one may be the verdict of another client's write: the
   * token omits its hash, and has one that shows that another client uses the session.
   *
   * @param findResult returns what this node knows about a sequence of that session
   */
  public @Nullable Refusal checkAmbiguousVerdicts(
      List<WriteStatus> statuses, LongFunction<@Nullable WriteResult> findResult) {
    SessionToken.Mark mark =
        statuses.isEmpty()
            ? null
            : token.findMark(SessionKey.of(caller.principal(), statuses.getFirst().session()));
    if (mark == null || contentHash != null) {
      return null;
    }
    for (WriteStatus status : statuses) {
      if (!status.isTentative() && mark.hashes().omitsHash(status.sequence())) {
        boolean isShared =
            statuses.stream().anyMatch(this::isOtherWrite)
                || mark.hashes().hashesBySequence().keySet().stream()
                    .anyMatch(
                        sequence ->
                            findResult.apply(sequence) instanceof WriteStatus known
                                && isOtherWrite(known));
        return isShared ? Refusal.createVerdictAmbiguous(status.sequence()) : null;
      }
    }
    return null;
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
