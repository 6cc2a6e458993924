package io.oxbow.site.request;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.Waiters;
import io.oxbow.site.replica.PublicationListener;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The requests that wait for the published view to grow. Owned by the main loop. */
public final class RequestWaiters implements PublicationListener {
  /** Strings, because {@link Waiters} needs hash codes that are the same in every process. */
  private static final String VIEW = "view";

  private static final String COMMITS = "commits";

  private final Waiters<String> stateWaiters;
  private final Waiters<SessionKey> verdictWaiters;
  private boolean hasLargeRequest;

  public RequestWaiters(EventLoop loop) {
    stateWaiters = new Waiters<>(loop);
    verdictWaiters = new Waiters<>(loop);
  }

  public int size() {
    return stateWaiters.size() + verdictWaiters.size();
  }

  public boolean isViewAwaited() {
    return stateWaiters.hasWaiters(VIEW);
  }

  /** Returns whether a large request takes every turn of the loop that a rebase leaves it. */
  public boolean hasLargeRequest() {
    return hasLargeRequest;
  }

  void setHasLargeRequest(boolean hasLargeRequest) {
    this.hasLargeRequest = hasLargeRequest;
  }

  /** Retries {@code attempt} whenever the view gains an entry or a commit. */
  void awaitView(long timeoutMillis, BooleanSupplier attempt, Runnable onTimeout) {
    stateWaiters.await(VIEW, timeoutMillis, attempt, onTimeout);
  }

  void awaitCommits(long timeoutMillis, BooleanSupplier attempt, Runnable onTimeout) {
    stateWaiters.await(COMMITS, timeoutMillis, attempt, onTimeout);
  }

  void awaitVerdicts(
      SessionKey session, long timeoutMillis, BooleanSupplier attempt, Runnable onTimeout) {
    verdictWaiters.await(session, timeoutMillis, attempt, onTimeout);
  }

  @Override
  public void onCommitsPublished(@Nullable Collection<SessionKey> sessions) {
    if (sessions == null) {
      verdictWaiters.retryAll();
    } else {
      sessions.forEach(verdictWaiters::retry);
    }
    stateWaiters.retry(COMMITS);
  }

  @Override
  public void onEntriesPublished() {
    stateWaiters.retry(VIEW);
  }
}
