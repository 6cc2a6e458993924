package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request's attempts at a site's nodes.
 *
 * <p>A node that fails is followed by the next at once. A silent one may be paused or merely slow,
 * so its attempt stays open while the next node is asked too, and the first answer counts. An
 * attempt that is still transferring bytes is not silent.
 */
final class RequestAttempts<T> implements Cancellable {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node is also ready if only the connection of the attempt is broken. */
  private static final long MAX_UPLINK_WAIT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** An exchange holds a permit of the pool only while it is running. Any state can end. */
  private enum State {
    WAITING,
    RUNNING,
    ENDED
  }

  private final NodePool pool;
  private final Scheduler scheduler;
  private final Request<T> request;
  private final BearerCredential credential;
  private final SessionTokens tokens;
  private final int firstIndex;
  private final Consumer<Result<T>> onResult;

  private final List<OpenAttempt> openAttempts = new ArrayList<>(1);
  private final BitSet unansweredNodes = new BitSet(0);

  /** Nodes whose failure a quick retry will not cure. */
  private final BitSet exhaustedNodes = new BitSet(0);

  private State state = State.WAITING;
  private SessionTokens.Snapshot sentTokens;
  private Cancellable nextStep = Cancellable.NONE;
  private long deadlineNanos;
  private boolean isProbing;
  private int attemptCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private @Nullable Problem lastProblem;
  private String lastFailure = "timeout";

  RequestAttempts(
      NodePool pool,
      Request<T> request,
      BearerCredential credential,
      int firstIndex,
      Consumer<Result<T>> onResult) {
    this.pool = pool;
    this.scheduler = pool.scheduler;
    this.request = request;
    this.credential = credential;
    this.tokens = pool.getTokens(credential.principal());
    this.sentTokens = tokens.getSnapshot();
    this.firstIndex = firstIndex;
    this.onResult = onResult;
    this.deadlineNanos =
        scheduler.getNanos() + pool.requestTimeoutNanos + request.getServiceNanos();
  }

  /** Takes a permit of the pool. */
  void start() {
    if (state == State.ENDED) {
      pool.releasePermit();
      return;
    }
    state = State.RUNNING;
    sentTokens = tokens.getSnapshot();
    startAttempt();
  }

  @Override
  public void cancel() {
    openAttempts.forEach(attempt -> attempt.handle.cancel());
    openAttempts.clear();
    endExchange();
  }

  private void startAttempt() {
    int nodeCount = pool.nodeNames.size();
    if (request.getEffect() != Request.Effect.NOT_IDEMPOTENT || openAttempts.isEmpty()) {
      for (int skipped = 0; skipped < nodeCount; skipped++) {
        int nodeIndex = (firstIndex + attemptCount++) % nodeCount;
        if (!exhaustedNodes.get(nodeIndex) && !hasOpenAttempt(nodeIndex)) {
          openAttempts.add(new OpenAttempt(nodeIndex));
          break;
        }
      }
    }
    scheduleTimer(getHedgeDelayNanos());
  }

  private boolean hasOpenAttempt(int nodeIndex) {
    for (OpenAttempt attempt : openAttempts) {
      if (attempt.nodeIndex == nodeIndex) {
        return true;
      }
    }
    return false;
  }

  private long getHedgeDelayNanos() {
    return pool.failoverTimeout.getTimeoutNanos(scheduler.getNanos()) + request.getServiceNanos();
  }

  private long getRemainingNanos() {
    return Math.max(0, deadlineNanos - scheduler.getNanos());
  }

  private void scheduleTimer(long delayNanos) {
    nextStep.cancel();
    nextStep = scheduler.scheduleTask(Math.min(delayNanos, getRemainingNanos()), this::handleTimer);
  }

  private void handleTimer() {
    long idleNanos = Long.MAX_VALUE;
    for (OpenAttempt attempt : openAttempts) {
      idleNanos = Math.min(idleNanos, attempt.handle.getIdleNanos());
    }
    boolean wasProbing = isProbing;
    isProbing = false;
    if (getRemainingNanos() > 0) {
      long hedgeDelayNanos = getHedgeDelayNanos();
      if (idleNanos < hedgeDelayNanos) {
        scheduleTimer(hedgeDelayNanos - idleNanos);
      } else if (request.mayAwaitUplink() && !wasProbing && !openAttempts.isEmpty()) {
        probeNode(openAttempts.get(openAttempts.size() - 1));
      } else {
        startAttempt();
      }
    } else if (idleNanos < pool.requestTimeoutNanos) {
      nextStep = scheduler.scheduleTask(pool.requestTimeoutNanos - idleNanos, this::handleTimer);
    } else {
      failRequest();
    }
  }

  /** Postpones the hedge and the deadline for as long as the silent node says that it is ready. */
  private void probeNode(OpenAttempt silent) {
    isProbing = true;
    scheduleTimer(getHedgeDelayNanos());
    Cancellable timer = nextStep;
    Cancellable probe =
        pool.transport.sendRequest(
            silent.nodeIndex,
            new Request.CheckReady(),
            credential,
            List.of(),
            response -> {
              long nowNanos = scheduler.getNanos();
              if (response.value() != null
                  && nowNanos - silent.startNanos < MAX_UPLINK_WAIT_NANOS) {
                isProbing = false;
                deadlineNanos = nowNanos + PROBE_INTERVAL_NANOS + pool.requestTimeoutNanos;
                scheduleTimer(PROBE_INTERVAL_NANOS);
              }
            });
    nextStep =
        () -> {
          timer.cancel();
          probe.cancel();
        };
  }

  private void handleResponse(OpenAttempt attempt, Response<T> response) {
    openAttempts.remove(attempt);
    Problem problem = response.problem();
    if (response.kind() == Response.Kind.ANSWERED
        && (problem == null || !Refusals.isAboutNode(problem))) {
      acceptAnswer(attempt, response);
      return;
    }
    recordFailure(attempt.nodeIndex, response);
    if (exhaustedNodes.cardinality() == pool.nodeNames.size()
        || (request.getEffect() == Request.Effect.NOT_IDEMPOTENT && !unansweredNodes.isEmpty())) {
      failRequest();
    } else if (attemptCount < pool.nodeNames.size()) {
      scheduleTimer(0);
    } else {
      scheduleTimer(Math.max(backoffNanos, response.retryAfterNanos()));
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
  }

  private void recordFailure(int nodeIndex, Response<T> response) {
    Problem problem = response.problem();
    lastFailure =
        pool.nodeNames.get(nodeIndex)
            + ": "
            + (problem == null ? response.description() : Failure.ofProblem(problem).message());
    if (response.kind() == Response.Kind.UNANSWERED
        || (problem != null && problem.hasCode(ErrorCode.OUTCOME_UNKNOWN))) {
      unansweredNodes.set(nodeIndex);
    } else if (problem == null) {
      exhaustedNodes.set(nodeIndex, response.kind() == Response.Kind.UNUSABLE_NODE);
    } else {
      lastProblem = problem;
      exhaustedNodes.set(nodeIndex, Refusals.isPersistent(problem));
      if (problem.hasCode(ErrorCode.UNAUTHORIZED)) {
        pool.recordUnauthorized();
      }
    }
  }

  private void acceptAnswer(OpenAttempt attempt, Response<T> response) {
    long nowNanos = scheduler.getNanos();
    long latencyNanos = nowNanos - attempt.startNanos;
    // A read may wait for the commit group, so only a write shows how slow the site is.
    if (request.getEffect() == Request.Effect.IDEMPOTENT) {
      pool.failoverTimeout.recordLatency(latencyNanos - request.getServiceNanos(), nowNanos);
    }
    pool.switchNode(firstIndex, attempt.nodeIndex);
    Problem problem = response.problem();
    String token = response.sessionToken();
    // An absent record is a read too.
    if (token != null && (problem == null || problem.hasCode(ErrorCode.NOT_FOUND))) {
      if (request instanceof Request.DropReadGuarantees) {
        tokens.resetTokens(sentTokens, token);
      } else {
        tokens.replaceTokens(sentTokens, token);
      }
    }
    endExchange();
    Result<T> result =
        new Result<>(
            response.value(),
            problem == null ? null : Failure.ofProblem(problem),
            attempt.nodeIndex,
            latencyNanos,
            unansweredNodes);
    if (problem != null && Refusals.isTokenForked(problem) && tokens.isCurrent(sentTokens)) {
      // The caller learns of the restore from this result, and its next request succeeds.
      nextStep =
          pool.sendRequest(
              new Request.DropReadGuarantees(),
              credential,
              attempt.nodeIndex,
              dropResult -> onResult.accept(result));
    } else {
      onResult.accept(result);
    }
  }

  private void failRequest() {
    endExchange();
    boolean hadNoEffect = unansweredNodes.isEmpty() || request.getEffect() == Request.Effect.NONE;
    Failure failure =
        lastProblem != null && hadNoEffect
            ? Failure.ofProblem(lastProblem)
            : new Failure("no node answered; last failure: " + lastFailure, null, null);
    onResult.accept(new Result<>(null, failure, firstIndex, 0, unansweredNodes));
  }

  private void endExchange() {
    nextStep.cancel();
    for (OpenAttempt attempt : openAttempts) {
      unansweredNodes.set(attempt.nodeIndex);
      attempt.detach();
    }
    openAttempts.clear();
    if (state == State.RUNNING) {
      pool.releasePermit();
    }
    state = State.ENDED;
  }

  private final class OpenAttempt {
    final int nodeIndex;
    final long startNanos = scheduler.getNanos();
    final Transport.Attempt handle;
    private @Nullable Cancellable lateTimer;

    OpenAttempt(int nodeIndex) {
      this.nodeIndex = nodeIndex;
      this.handle =
          pool.transport.sendRequest(
              nodeIndex, request, credential, sentTokens.tokens(), this::acceptResponse);
    }

    /** Cancelling closes the connection, and the slow node would pay for a new TLS handshake. */
    void detach() {
      if (getRemainingNanos() == 0 || !pool.addLateAttempt(nodeIndex)) {
        handle.cancel();
        return;
      }
      lateTimer =
          scheduler.scheduleTask(
              getRemainingNanos(),
              () -> {
                handle.cancel();
                pool.removeLateAttempt(nodeIndex);
              });
    }

    private void acceptResponse(Response<T> response) {
      if (lateTimer == null) {
        handleResponse(this, response);
      } else {
        lateTimer.cancel();
        pool.removeLateAttempt(nodeIndex);
      }
    }
  }
}
