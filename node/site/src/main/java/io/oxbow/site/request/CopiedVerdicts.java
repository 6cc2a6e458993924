package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replication.Verdict;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Replaces the verdicts that this replica set holds for its own duplicate of a write, where the
 * client is entitled to another: the detail was withheld by the site's rights and not the token's,
 * or the duplicate was not the client's write. The commit group has the first verdict. Each verdict
 * is then compared with the predictions of the write's other copies.
 */
final class CopiedVerdicts {
  private CopiedVerdicts() {}

  /** Returns a responder that passes on its results after any replacement. */
  static <T extends WriteResult> Responder<List<T>> wrapResponder(
      RequestSupport support, RequestContext context, Class<T> type, Responder<List<T>> responder) {
    return Responders.create(
        (results, token) -> {
          Set<WriteId> ids = new LinkedHashSet<>();
          for (T result : results) {
            if (result instanceof WriteStatus status
                && !status.isTentative()
                && (isOtherRejection(context, status)
                    || (Verdict.isWithheld(status.outcome(), status.detail())
                        && support.queries().isAvailable()))) {
              ids.add(new WriteId(status.session(), status.sequence()));
            }
          }
          if (ids.isEmpty()) {
            responder.respond(addCopyChanges(support, context, type, results), token);
            return;
          }
          RemoteVerdicts remote = new RemoteVerdicts(support, context);
          remote.fetchResults(
              ids,
              0,
              () -> {
                List<T> replaced = new ArrayList<>(results);
                for (int index = 0; index < results.size(); index++) {
                  if (results.get(index) instanceof WriteStatus status) {
                    WriteResult first =
                        remote.findResult(new WriteId(status.session(), status.sequence()));
                    if (first instanceof WriteStatus verdict) {
                      replaced.set(index, type.cast(verdict));
                    } else if (first instanceof Refusal refusal
                        && refusal.code() == ErrorCode.COMMIT_UNREACHABLE
                        && isOtherRejection(context, status)) {
                      responder.refuse(refusal);
                      return;
                    }
                  }
                }
                responder.respond(addCopyChanges(support, context, type, replaced), token);
              });
        },
        responder::refuse);
  }

  /** A copy is in the tail until the prefix has any change of its prediction. */
  private static <T extends WriteResult> List<T> addCopyChanges(
      RequestSupport support, RequestContext context, Class<T> type, List<T> results) {
    if (results.stream()
        .noneMatch(each -> each instanceof WriteStatus status && status.isUnchanged())) {
      return results;
    }
    PublishedView published = support.published();
    CommittedPrefix prefix = published.getTargetPrefix();
    List<T> changed =
        new ArrayList<>(
            WriteStatus.addCopyPredictions(
                results,
                type,
                prefix.getState(),
                prefix.getSetRecords().getReplicaSet(),
                /* showsResults= */ true));
    changed.replaceAll(
        result ->
            result instanceof WriteStatus status && status.isUnchanged()
                ? type.cast(addTailChanges(published, context, status))
                : result);
    return changed;
  }

  private static WriteStatus addTailChanges(
      PublishedView published, RequestContext context, WriteStatus verdict) {
    SessionKey session = SessionKey.of(context.caller().principal(), verdict.session());
    WriteStatus changed = verdict;
    for (Write copy : published.listUncommittedCopies(session, verdict.sequence())) {
      if (copy.getContentHash() == verdict.contentHash()) {
        changed = changed.compareWithCopy(copy);
      }
    }
    return changed;
  }

  /** Returns whether {@code verdict} rejects another write for having the id of the client's. */
  private static boolean isOtherRejection(RequestContext context, WriteStatus verdict) {
    return verdict.isRejected()
        && context.isOtherWrite(verdict)
        && ErrorCode.SEQUENCE_REUSED
            .getCode()
            .equals(Values.toJavaMap(Objects.requireNonNull(verdict.detail())).get("code"));
  }
}
