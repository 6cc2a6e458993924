package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.Verdict;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Replaces the verdicts that this replica set holds for its own duplicate of a write, where the
 * client is entitled to another: the detail was withheld by the site's rights and not the token's,
 * or the duplicate was not the client's write. The commit group has the first verdict.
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
            responder.respond(results, token);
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
                responder.respond(replaced, token);
              });
        },
        responder::refuse);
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
