package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.QueryClient;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteBatch;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Keeps a client's writes at one node during a merge of long tails. Until the merge ends, no node
 * can show a peer's new writes, so none would cover a token with new writes of two. A node
 * therefore passes a batch to the peer that covers its token, and accepts it itself if none does.
 * Owned by the main loop.
 */
public final class WriteForwarding {
  private final RequestSupport support;
  private final BooleanSupplier isMerging;
  private final BiConsumer<WriteBatch, Responder<List<WriteResult>>> localAcceptor;
  private final Metrics.Counter forwardedWrites;
  private final Metrics.Counter unansweredForwards;

  public WriteForwarding(
      RequestSupport support,
      BooleanSupplier isMerging,
      BiConsumer<WriteBatch, Responder<List<WriteResult>>> localAcceptor) {
    this.support = support;
    this.isMerging = isMerging;
    this.localAcceptor = localAcceptor;
    Metrics metrics = support.environment().getMetrics();
    forwardedWrites =
        metrics.getCounter("site_forwarded_writes", "Writes that a peer took during a merge");
    unansweredForwards =
        metrics.getCounter("site_unanswered_forwards", "Forwarded batches without a peer's reply");
  }

  /** Has a peer or this node accept {@code writes}. */
  public void submitWrites(WriteBatch writes, Responder<List<WriteResult>> responder) {
    Catalog catalog = support.published().getPrefix().getCatalog();
    // A forwarded batch has no denial.
    if (isMerging.getAsBoolean()
        && writes.context().denial() == null
        && !support.guarantees().isCovered(writes.context().token(), /* tentative= */ true)
        && writes.submissions().stream()
            .allMatch(submission -> WriteBatch.isSupported(catalog, submission))) {
      new Attempt(writes, responder).askNextPeer();
    } else {
      localAcceptor.accept(writes, responder);
    }
  }

  /** Asks one peer at a time, so that normally only one node logs the batch. */
  private final class Attempt {
    private final WriteBatch writes;
    private final Responder<List<WriteResult>> responder;
    private final Iterator<QueryClient> peers = support.peerReads().listServices().iterator();
    private final EventLoop.Timer timer;
    private boolean isEnded;

    Attempt(WriteBatch writes, Responder<List<WriteResult>> responder) {
      this.writes = writes;
      this.responder = responder;
      timer =
          support
              .environment()
              .getMainLoop()
              .schedule(
                  writes.waitMillis() + support.settings().siteFailureTimeoutMillis(),
                  this::acceptSecondCopy);
    }

    void askNextPeer() {
      if (peers.hasNext()) {
        peers.next().submitWrites(writes, Responders.create(this::respond, this::handleRefusal));
      } else if (tryEnd()) {
        localAcceptor.accept(writes, responder);
      }
    }

    private void respond(List<WriteResult> results, SessionToken token) {
      if (isEnded) {
        return;
      }
      // The reply names this node's scope, so the client could never satisfy a peer with another.
      if (results.stream().noneMatch(result -> hasCode(result, ErrorCode.SCOPE_CHANGED))) {
        var _ = tryEnd();
        forwardedWrites.add(results.size());
        responder.respond(results, token);
      } else if (results.stream().allMatch(WriteForwarding::isRefusedForScope)) {
        askNextPeer();
      } else {
        acceptSecondCopy();
      }
    }

    private void handleRefusal(Refusal refusal) {
      if (isEnded) {
        return;
      }
      // Only this refusal certainly precedes the peer's acceptance. Any other may replace a reply.
      if (refusal.code() == ErrorCode.SESSION_AHEAD) {
        askNextPeer();
      } else {
        acceptSecondCopy();
      }
    }

    /** Accepts the batch although the peer may have, so that no refusal here is final. */
    private void acceptSecondCopy() {
      if (!tryEnd()) {
        return;
      }
      unansweredForwards.increment();
      List<WriteSubmission> copies =
          writes.submissions().stream()
              .map(
                  submission ->
                      submission.attempt() == WriteSubmission.Attempt.FIRST
                          ? submission.withAttempt(WriteSubmission.Attempt.UNKNOWN)
                          : submission)
              .toList();
      localAcceptor.accept(
          new WriteBatch(writes.context(), copies, 0),
          Responders.create(
              (results, token) ->
                  responder.respond(
                      results.stream()
                          .map(
                              result ->
                                  result instanceof Refusal refusal
                                      ? qualifyRefusal(refusal)
                                      : result)
                          .toList(),
                      token),
              refusal -> responder.refuse(qualifyRefusal(refusal))));
    }

    private boolean tryEnd() {
      boolean wasRunning = !isEnded;
      isEnded = true;
      timer.cancel();
      return wasRunning;
    }
  }

  private static boolean isRefusedForScope(WriteResult result) {
    return hasCode(result, ErrorCode.SCOPE_CHANGED)
        || hasCode(result, ErrorCode.PREDECESSOR_REFUSED);
  }

  private static boolean hasCode(WriteResult result, ErrorCode code) {
    return result instanceof Refusal refusal && refusal.code() == code;
  }

  private static Refusal qualifyRefusal(Refusal refusal) {
    return new Refusal(
        ErrorCode.OUTCOME_UNKNOWN,
        "a peer may have accepted the write, which this node refuses: " + refusal.message());
  }
}
