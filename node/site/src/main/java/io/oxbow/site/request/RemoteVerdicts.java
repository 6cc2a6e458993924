package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.WriteId;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that one request fetches from the commit group: those of writes that look decided,
 * although this node holds no verdict. Owned by the main loop.
 *
 * <p>A result is a verdict, or a refusal with one of three codes: {@code expired}, {@code
 * not_found} if the write was skipped or a restore lost it, or {@code commit_unreachable}.
 */
final class RemoteVerdicts {
  private final RequestSupport support;
  private final RequestContext context;
  private final Map<WriteId, WriteResult> results = new HashMap<>();
  private int pendingCount;

  RemoteVerdicts(RequestSupport support, RequestContext context) {
    this.support = support;
    this.context = context;
  }

  @Nullable WriteResult findResult(WriteId id) {
    return results.get(id);
  }

  /**
   * Looks up one or more writes in parallel. {@code onFetched} runs in a later task of the loop.
   */
  void fetchResults(Set<WriteId> ids, long waitMillis, Runnable onFetched) {
    // A member that lags behind either CSN could answer not_found for a decided write.
    long minCsn = Math.max(context.token().csn(), support.published().getCsn());
    RequestContext query = new RequestContext(context.caller(), SessionToken.fromCsn(minCsn));
    pendingCount = ids.size();
    for (WriteId id : ids) {
      support
          .commitGroup()
          .getWrite(
              query,
              id.session(),
              id.sequence(),
              waitMillis,
              Responders.create(
                  (verdict, _) -> addResult(id, verdict, onFetched),
                  refusal -> addResult(id, classifyRefusal(refusal), onFetched)));
    }
  }

  private void addResult(WriteId id, WriteResult result, Runnable onFetched) {
    results.put(id, result);
    if (--pendingCount == 0) {
      support.environment().getMainLoop().schedule(0, onFetched);
    }
  }

  private static Refusal classifyRefusal(Refusal refusal) {
    return refusal.code() == ErrorCode.EXPIRED || refusal.code() == ErrorCode.NOT_FOUND
        ? refusal
        : new Refusal(
            ErrorCode.COMMIT_UNREACHABLE,
            "the write has a verdict, which the commit group did not supply: " + refusal.message());
  }
}
