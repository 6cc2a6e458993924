package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request's attempts at a site's nodes.
 *
 * <p>A node that fails is followed by the next at once. A silent one may be paused or merely slow,
 * so its attempt stays open while the next node is asked too, and the first answer counts. An
 * attempt that is still transferring bytes is not silent.
 *
 * <p>A refusal of a request with an effect does not count while another attempt may have been
 * accepted. Only an outbox takes such a refusal, because it tracks those attempts for each write.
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

  private final List<NodeAttempt<T>> openAttempts = new ArrayList<>(1);
  private final Set<Destination> unanswered = new LinkedHashSet<>();

  /** Nodes whose failure a quick retry will not cure. */
  private final BitSet exhaustedNodes = new BitSet(0);

  private State state = State.WAITING;
  private SessionTokens.Snapshot sentTokens;

  /** Covers {@link #sentTokens}, and fits a header. */
  private List<String> headerTokens = List.of();

  private Cancellable nextStep = Cancellable.NONE;
  private long deadlineNanos;
  private boolean isProbing;
  private int attemptCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private @Nullable Problem lastProblem;
  private String lastFailure = "timeout";
  private String ignoredRefusal = "";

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
    resetDeadline();
  }

  /** Takes a permit of the pool, unless the request is a long poll. */
  void start() {
    if (state == State.ENDED) {
      pool.releasePermit();
      return;
    }
    state = State.RUNNING;
    sentTokens = tokens.getSnapshot();
    if (sentTokens.exceedsHeader() && !request.needsSessionTokens()) {
      sentTokens = new SessionTokens.Snapshot(List.of(), sentTokens.resetCount());
    }
    mergeTokensAndSend(sentTokens.tokens());
  }

  private void resetDeadline() {
    deadlineNanos = scheduler.getNanos() + pool.requestTimeoutNanos + request.getServiceNanos();
  }

  /** While the tokens exceed a header, lets a node merge as many as fit one. */
  private void mergeTokensAndSend(List<String> unmerged) {
    headerTokens = SessionTokens.selectHeaderTokens(unmerged);
    if (headerTokens.size() == unmerged.size()) {
      startAttempt();
      return;
    }
    RequestAttempts<Object> merge =
        new RequestAttempts<>(
            pool,
            new Request.GetStatus(request instanceof Request.DropReadGuarantees),
            credential,
            pool.getCurrentIndex(),
            result -> {
              if (result.failure() != null || result.sessionToken() == null) {
                lastProblem = result.findProblem();
                lastFailure =
                    result.failure() == null ? "no session token" : result.failure().message();
                failRequest();
                return;
              }
              List<String> remaining =
                  new ArrayList<>(unmerged.subList(headerTokens.size(), unmerged.size()));
              remaining.add(0, result.sessionToken());
              resetDeadline();
              mergeTokensAndSend(remaining);
            });
    // It runs under this request's permit.
    merge.headerTokens = headerTokens;
    nextStep = merge;
    merge.startAttempt();
  }

  @Override
  public void cancel() {
    openAttempts.forEach(attempt -> attempt.cancel());
    openAttempts.clear();
    endExchange();
  }

  private void startAttempt() {
    int nodeCount = pool.nodeNames.size();
    if (request.getEffect() != Request.Effect.NOT_IDEMPOTENT || openAttempts.isEmpty()) {
      for (int skipped = 0; skipped < nodeCount; skipped++) {
        int nodeIndex = (firstIndex + attemptCount++) % nodeCount;
        if (!exhaustedNodes.get(nodeIndex) && !hasOpenAttempt(nodeIndex)) {
          NodeAttempt<T> attempt =
              new NodeAttempt<>(
                  pool,
                  nodeIndex,
                  backoffNanos > MIN_BACKOFF_NANOS ? request.toDelayed() : request,
                  credential,
                  headerTokens,
                  this::hasNoOtherCopy,
                  this::handleResponse);
          attempt.start();
          openAttempts.add(attempt);
          break;
        }
      }
    }
    scheduleTimer(getHedgeDelayNanos());
  }

  private boolean hasNoOtherCopy() {
    return unanswered.isEmpty()
        && openAttempts.stream().allMatch(attempt -> attempt.findDestination() == null);
  }

  private boolean hasOpenAttempt(int nodeIndex) {
    for (NodeAttempt<T> attempt : openAttempts) {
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
    for (NodeAttempt<T> attempt : openAttempts) {
      idleNanos = Math.min(idleNanos, attempt.getIdleNanos());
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
  private void probeNode(NodeAttempt<T> silent) {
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
                  && nowNanos - silent.getStartNanos() < MAX_UPLINK_WAIT_NANOS) {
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

  private void handleResponse(NodeAttempt<T> attempt, Response<T> response) {
    openAttempts.remove(attempt);
    if (response.wasRepeated()) {
      // The URL may have led the first transmission to another node.
      markUnanswered(attempt);
    }
    Problem problem = response.problem();
    if (request.needsNodeState() && Refusals.lacksNodeState(response)) {
      recordFailure(attempt, response);
      exhaustedNodes.set(attempt.nodeIndex);
    } else if (response.kind() != Response.Kind.ANSWERED
        || (problem != null && Refusals.isAboutNode(problem))) {
      recordFailure(attempt, response);
    } else if (request.getEffect() != Request.Effect.NONE
        && !request.namesValidationScope()
        && !hasNoOtherCopy()
        && Refusals.deniesEffect(response)) {
      exhaustedNodes.set(attempt.nodeIndex);
      ignoredRefusal =
          "; "
              + pool.nodeNames.get(attempt.nodeIndex)
              + " refused "
              + (problem == null ? "a write" : "it with " + Failure.ofProblem(problem).message());
    } else {
      acceptAnswer(attempt, response);
      return;
    }
    if (exhaustedNodes.cardinality() == pool.nodeNames.size()
        || (request.getEffect() == Request.Effect.NOT_IDEMPOTENT && !unanswered.isEmpty())) {
      failRequest();
    } else if (attemptCount < pool.nodeNames.size()) {
      scheduleTimer(0);
    } else if (request.getEffect() == Request.Effect.NOT_IDEMPOTENT
        && getRemainingNanos() <= request.getServiceNanos()) {
      // No attempt is open. The service time, which may be hours, is for one that runs.
      failRequest();
    } else {
      scheduleTimer(Math.max(backoffNanos, response.retryAfterNanos()));
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
  }

  private void recordFailure(NodeAttempt<T> attempt, Response<T> response) {
    int nodeIndex = attempt.nodeIndex;
    Problem problem = response.problem();
    lastFailure =
        pool.nodeNames.get(nodeIndex)
            + ": "
            + (problem == null ? response.description() : Failure.ofProblem(problem).message());
    if (response.kind() == Response.Kind.UNANSWERED
        || (problem != null && problem.hasCode(ErrorCode.OUTCOME_UNKNOWN))) {
      markUnanswered(attempt);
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

  private void acceptAnswer(NodeAttempt<T> attempt, Response<T> response) {
    long nowNanos = scheduler.getNanos();
    long latencyNanos = nowNanos - attempt.getStartNanos();
    if (request.getServiceNanos() < pool.failoverTimeout.getMinimumNanos()
        && !request.mayAwaitUplink()) {
      pool.failoverTimeout.recordRoundTrip(latencyNanos, nowNanos);
    }
    // A read may wait for the commit group, so only a write shows how slow the site is.
    if (request.getEffect() == Request.Effect.IDEMPOTENT) {
      pool.failoverTimeout.recordLatency(latencyNanos - request.getServiceNanos(), nowNanos);
    }
    pool.switchNode(firstIndex, attempt.nodeIndex);
    Problem problem = response.problem();
    String token = response.sessionToken();
    // An absent record is a read too.
    if (token != null
        && !(request instanceof Request.GetStatus)
        && (problem == null || problem.hasCode(ErrorCode.NOT_FOUND))) {
      if (request instanceof Request.DropReadGuarantees) {
        tokens.resetTokens(sentTokens, token);
      } else {
        tokens.replaceTokens(sentTokens, token);
      }
    }
    Destination destination = Objects.requireNonNull(attempt.findDestination());
    String scope = response.validationScope();
    // An HTTP library silently repeats a request whose connection breaks, also after a journey.
    if (destination.validationScope() != null && scope != null && !destination.hasSiteOf(scope)) {
      markUnanswered(attempt);
    }
    boolean isInScope = scope != null && scope.equals(destination.validationScope());
    endExchange();
    Result<T> result =
        new Result<>(
            response.value(),
            problem == null ? null : Failure.ofProblem(problem),
            token,
            attempt.nodeIndex,
            latencyNanos,
            unanswered,
            isInScope ? destination : null,
            attempt.isFirst() && unanswered.isEmpty(),
            backoffNanos > MIN_BACKOFF_NANOS);
    boolean isForked = problem != null && Refusals.isTokenForked(problem);
    boolean isBackground =
        request instanceof Request.GetCopyPage || request instanceof Request.SubmitWrites;
    if (isForked && !isBackground) {
      tokens.unreportedFork = null;
    } else if (isForked && tokens.isCurrent(sentTokens)) {
      tokens.unreportedFork = problem;
    }
    if (isForked && tokens.isCurrent(sentTokens)) {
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
    boolean hadNoEffect = unanswered.isEmpty() || request.getEffect() == Request.Effect.NONE;
    Failure failure =
        lastProblem != null && hadNoEffect
            ? Failure.ofProblem(lastProblem)
            : new Failure(describeFailure(), null, null);
    onResult.accept(
        new Result<>(null, failure, null, firstIndex, 0, unanswered, null, false, false));
  }

  private String describeFailure() {
    return (ignoredRefusal.isEmpty() ? "no node answered" : "one attempt got no answer")
        + "; last failure: "
        + lastFailure
        + ignoredRefusal;
  }

  private void markUnanswered(NodeAttempt<T> attempt) {
    Destination destination = attempt.findDestination();
    if (destination != null) {
      unanswered.add(destination);
    }
  }

  private void endExchange() {
    nextStep.cancel();
    for (NodeAttempt<T> attempt : openAttempts) {
      markUnanswered(attempt);
      attempt.detach(getRemainingNanos());
    }
    openAttempts.clear();
    if (state == State.RUNNING && !request.isLongPoll()) {
      pool.releasePermit();
    }
    state = State.ENDED;
  }
}
