package io.oxbow.server.http;

import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import org.jspecify.annotations.Nullable;

/** Applies the limits on pages to a long poll, which reserves nothing while it waits. */
record PollResponder<T>(
    Responder<T> delegate, String principal, HttpContext server, PageScheduler pages)
    implements Responder<T> {
  @Override
  public void respond(T value, SessionToken token) {
    delegate.respond(value, token);
  }

  @Override
  public void refuse(Refusal refusal) {
    delegate.refuse(refusal);
  }

  @Override
  public @Nullable Refusal findPageRefusal() {
    long limit = server.api().settings().maxResponseBytes();
    FairBudget.Lease lease = server.budgets().responseBytes.createLease(principal, null);
    boolean fits = lease.tryGrow(Math.min(CommittedReads.MAX_PAGE_BYTES, limit));
    lease.release();
    return fits ? null : HttpBudgets.createRefusal("http.max_response_bytes", limit);
  }

  @Override
  public void schedulePageRead(Runnable read) {
    pages.schedulePage(principal, () -> server.api().threads().runTask(read));
  }
}
