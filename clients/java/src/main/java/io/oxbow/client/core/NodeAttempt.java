package io.oxbow.client.core;

import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One request at one node. If the request names the node's validation scope and the pool lacks
 * that, it first asks the node for its status, which has no effect.
 */
final class NodeAttempt<T> {
  final int nodeIndex;

  private final NodePool pool;
  private final Request<T> request;
  private final BearerCredential credential;
  private final List<String> sessionTokens;
  private final BooleanSupplier hasNoOtherCopy;
  private final BiConsumer<NodeAttempt<T>, Response<T>> onResponse;
  private Transport.Attempt handle = () -> {};
  private @Nullable Cancellable lateTimer;
  private @Nullable Destination destination;
  private long startNanos;
  private boolean isFirst;

  NodeAttempt(
      NodePool pool,
      int nodeIndex,
      Request<T> request,
      BearerCredential credential,
      List<String> sessionTokens,
      BooleanSupplier hasNoOtherCopy,
      BiConsumer<NodeAttempt<T>, Response<T>> onResponse) {
    this.pool = pool;
    this.nodeIndex = nodeIndex;
    this.request = request;
    this.credential = credential;
    this.sessionTokens = sessionTokens;
    this.hasNoOtherCopy = hasNoOtherCopy;
    this.onResponse = onResponse;
  }

  void start() {
    if (request.namesValidationScope() && !pool.hasAskedForScope(nodeIndex)) {
      handle =
          pool.transport.sendRequest(
              nodeIndex, new Request.GetStatus(false), credential, List.of(), this::acceptStatus);
    } else {
      sendRequest();
    }
  }

  /** Returns null while the request itself has not been sent. */
  @Nullable Destination findDestination() {
    return destination;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getIdleNanos() {
    return handle.getIdleNanos();
  }

  /** Returns whether no other attempt could have been accepted when this one was sent. */
  boolean isFirst() {
    return isFirst;
  }

  void cancel() {
    handle.cancel();
  }

  /** Cancelling closes the connection, and the slow node would pay for a new TLS handshake. */
  void detach(long remainingNanos) {
    if (remainingNanos == 0 || !pool.addLateAttempt(nodeIndex)) {
      cancel();
      return;
    }
    lateTimer =
        pool.scheduler.scheduleTask(
            remainingNanos,
            () -> {
              cancel();
              pool.removeLateAttempt(nodeIndex);
            });
  }

  private void acceptStatus(Response<Object> response) {
    pool.recordVerification(credential, response);
    Problem problem = response.problem();
    if (response.kind() == Response.Kind.NOT_SENT || response.kind() == Response.Kind.UNANSWERED) {
      acceptResponse(Response.ofFailure(Response.Kind.NOT_SENT, response.description()));
    } else if (problem != null && Refusals.isAboutNode(problem)) {
      acceptResponse(Response.ofProblem(problem, null));
    } else {
      pool.setScope(nodeIndex, response.validationScope());
      if (lateTimer == null) {
        sendRequest();
      } else {
        endLateAttempt(lateTimer);
      }
    }
  }

  private void sendRequest() {
    String scope = request.namesValidationScope() ? pool.findScope(nodeIndex) : null;
    isFirst = hasNoOtherCopy.getAsBoolean();
    destination = new Destination(nodeIndex, scope);
    startNanos = pool.scheduler.getNanos();
    handle =
        pool.transport.sendRequest(
            nodeIndex,
            request.prepareAttempt(scope, isFirst),
            credential,
            sessionTokens,
            this::acceptResponse);
  }

  private void acceptResponse(Response<T> response) {
    if (!(request instanceof Request.CheckReady)) {
      pool.recordVerification(credential, response);
    }
    Problem problem = response.problem();
    // A node of release 0.2.0 has no scope, and refuses the parameter.
    if (response.validationScope() != null
        || (request.namesValidationScope() && response.value() != null)
        || (problem != null && Protocol.VALIDATION_SCOPE_PARAMETER.equals(problem.field()))) {
      pool.setScope(nodeIndex, response.validationScope());
    }
    if (lateTimer == null) {
      onResponse.accept(this, response);
    } else {
      endLateAttempt(lateTimer);
    }
  }

  private void endLateAttempt(Cancellable timer) {
    timer.cancel();
    pool.removeLateAttempt(nodeIndex);
  }
}
