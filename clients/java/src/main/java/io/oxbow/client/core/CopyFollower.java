package io.oxbow.client.core;

import io.oxbow.api.CopyReply;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fetches the pages of a {@link CopyState} with the current token, one at a time. */
public final class CopyFollower {
  /** A paused node is noticed after this long, plus the service time and the failover timeout. */
  private static final long WAIT_MILLIS = 4000;

  /** Bounds the rate of syncs on the device, and of pages at the node. */
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each attempt may encode the whole copy. */
  private static final long STORAGE_RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Receives a copy's events, in the core. */
  public interface Observer {
    /**
     * The copy equals a node's views.
     *
     * @param isChanged whether reads now return other records
     * @param refreshCount the calls of {@link #requestRefresh} that preceded the page's request
     */
    void onCurrent(boolean isChanged, long refreshCount);

    void onError(Failure failure);
  }

  private final NodePool pool;
  private final String partition;
  private final String prefix;
  private final CopyState state;
  private final Worker worker;
  private final Observer observer;

  /** The request or the timer. Null while the worker has a page. */
  private @Nullable Cancellable nextStep;

  /** Whose page last made the copy current, unless a failure or a refresh has followed. */
  private @Nullable String currentPrincipal;

  private long refreshCount;
  private boolean isIdle;
  private boolean isStopped;

  public CopyFollower(
      NodePool pool,
      String partition,
      String prefix,
      CopyState state,
      Worker worker,
      Observer observer) {
    this.pool = pool;
    this.partition = partition;
    this.prefix = prefix;
    this.state = state;
    this.worker = worker;
    this.observer = observer;
    scheduleRequest(0);
  }

  /** Sends the first request at once, from the caller's thread. Call it before any other method. */
  public void sendFirstRequest() {
    Objects.requireNonNull(nextStep).cancel();
    requestPage();
  }

  /** Asks for a page that does not wait, and returns the count that its event will have. */
  public long requestRefresh() {
    currentPrincipal = null;
    refreshCount++;
    if (isIdle && nextStep != null && !isStopped) {
      nextStep.cancel();
      scheduleRequest(0);
    }
    return refreshCount;
  }

  public void stop() {
    isStopped = true;
    if (nextStep != null) {
      nextStep.cancel();
    }
  }

  private void scheduleRequest(long delayNanos) {
    isIdle = true;
    nextStep = pool.scheduler.scheduleTask(delayNanos, this::requestPage);
  }

  private void requestPage() {
    BearerCredential credential;
    try {
      credential = pool.fetchCredential();
    } catch (RuntimeException e) {
      retryLater(Failure.ofCause(e));
      return;
    }
    String principal = credential.principal();
    if (principal == null) {
      retryLater(new Failure(BearerCredential.UNREADABLE_MESSAGE, null, null));
      return;
    }
    isIdle = principal.equals(currentPrincipal);
    long sentRefreshCount = refreshCount;
    // The page may wait in a socket while the device sleeps, so only this time bounds its age.
    long sentMillis = pool.scheduler.getWallClockMillis();
    nextStep =
        pool.sendRequest(
            new Request.GetCopyPage(
                partition, prefix, state.findCursor(), isIdle ? WAIT_MILLIS : 0),
            credential,
            pool.getCurrentIndex(),
            result -> {
              pool.storeTokens(principal);
              if (result.value() == null) {
                retryLater(Objects.requireNonNull(result.failure()));
              } else {
                applyPage(result.value(), principal, sentMillis, sentRefreshCount);
              }
            });
  }

  private void applyPage(CopyReply page, String principal, long sentMillis, long sentRefreshCount) {
    nextStep = null;
    worker.runWork(
        () -> {
          try {
            boolean isChanged = state.applyPage(page, principal, sentMillis);
            return () -> finishPage(page, principal, sentRefreshCount, isChanged);
          } catch (CopyState.CopyTooLargeException e) {
            return () -> observer.onError(Failure.ofCause(e));
          } catch (IOException | RuntimeException e) {
            return () -> retryLater(Failure.ofCause(e), STORAGE_RETRY_INTERVAL_NANOS);
          }
        });
  }

  private void finishPage(
      CopyReply page, String principal, long sentRefreshCount, boolean isChanged) {
    if (isStopped) {
      return;
    }
    boolean isSettled = page.current() && sentRefreshCount == refreshCount;
    currentPrincipal = isSettled ? principal : null;
    scheduleRequest(isSettled ? UPDATE_INTERVAL_NANOS : 0);
    if (page.current()) {
      observer.onCurrent(isChanged, sentRefreshCount);
    }
  }

  private void retryLater(Failure failure) {
    retryLater(failure, RETRY_INTERVAL_NANOS);
  }

  private void retryLater(Failure failure, long delayNanos) {
    if (!isStopped) {
      currentPrincipal = null;
      scheduleRequest(delayNanos);
      observer.onError(failure);
    }
  }
}
