package io.oxbow.client.core;

import io.oxbow.api.DeliveryReply;
import io.oxbow.api.Problem;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the signed batches of earlier principals with the current token, one at a time. A round
 * tries each once, and leaves a chain at its first batch that is not accepted.
 */
final class SignedDelivery {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time allowed for each character of a payload, which is that of 128 kbit/s. */
  private static final long NANOS_PER_CHARACTER = 62_500;

  private final SessionCore core;
  private final NodePool pool;
  private final SigningState state;
  private final Deque<SignedBatch> round = new ArrayDeque<>();
  private @Nullable Cancellable request;
  private long nextRoundNanos;

  /** Whether a round has had its chance since the last sign-out. */
  private boolean hasFinishedRound;

  /** Whether a node was ready after the last round got no answer. */
  private boolean wasNodeReady;

  SignedDelivery(SessionCore core, SigningState state) {
    this.core = core;
    this.pool = core.pool;
    this.state = state;
    nextRoundNanos = pool.scheduler.getNanos();
  }

  /** Starts a round if one is due. */
  void deliverBatches(BearerCredential credential) {
    if (request != null || pool.scheduler.getNanos() - nextRoundNanos < 0) {
      return;
    }
    round.addAll(listDeliverableBatches(credential));
    sendNextBatch(credential);
  }

  /** Returns whether the current principal's own writes, which are younger, must wait. */
  boolean isAwaited(BearerCredential credential) {
    return !hasFinishedRound && !listDeliverableBatches(credential).isEmpty();
  }

  /** A principal's own batches are among them only to keep their order with another's. */
  private List<SignedBatch> listDeliverableBatches(BearerCredential credential) {
    List<SignedBatch> batches = state.listBatches();
    batches.removeIf(batch -> batch.content() == null || !core.hasWriteOf(batch));
    return batches.stream().allMatch(batch -> batch.principal().equals(credential.principal()))
        ? List.of()
        : batches;
  }

  /** Ends the round, whose token or batches are out of date. */
  void restartDelivery() {
    stop();
    hasFinishedRound = false;
    wasNodeReady = false;
    nextRoundNanos = pool.scheduler.getNanos();
  }

  void stop() {
    round.clear();
    if (request != null) {
      request.cancel();
      request = null;
    }
  }

  private void sendNextBatch(BearerCredential credential) {
    SignedBatch batch = round.poll();
    if (batch == null) {
      return;
    }
    SignedWrites content = Objects.requireNonNull(batch.content());
    long ageMillis = Math.max(0, pool.scheduler.getWallClockMillis() - batch.signedAtMillis());
    request =
        pool.sendRequest(
            new Request.DeliverWrites(
                new SignedWrites(
                    content.certificate(), content.payload(), content.signature(), ageMillis),
                content.payload().length() * NANOS_PER_CHARACTER),
            credential,
            pool.getCurrentIndex(),
            result -> {
              request = null;
              Problem problem = result.findProblem();
              if (result.value() == null && (problem == null || problem.retrySafe())) {
                probeSite(credential);
              } else {
                handleAnswer(batch, result.value());
                hasFinishedRound |= round.isEmpty();
                sendNextBatch(credential);
              }
            });
  }

  /**
   * Ends a round without an answer. If that happens at a site that is ready, as behind a proxy that
   * drops only these requests, the current principal's writes stop waiting.
   */
  private void probeSite(BearerCredential credential) {
    round.clear();
    hasFinishedRound |= wasNodeReady;
    request =
        pool.sendRequest(
            new Request.CheckReady(),
            credential,
            pool.getCurrentIndex(),
            result -> {
              request = null;
              wasNodeReady = result.value() != null;
              if (wasNodeReady && !hasFinishedRound) {
                deliverBatches(credential);
              }
            });
  }

  private void handleAnswer(SignedBatch batch, @Nullable DeliveryReply reply) {
    wasNodeReady = false;
    nextRoundNanos = pool.scheduler.getNanos() + ROUND_INTERVAL_NANOS;
    if (reply == null || reply.code() != null) {
      round.removeIf(
          later -> later.principal().equals(batch.principal()) && later.chain() == batch.chain());
    } else if (reply.durability() == WriteReply.Durability.REPLICATED) {
      try {
        state.storeDelivery(batch);
      } catch (IOException e) {
        core.observer.onError(Failure.ofCause(e));
      }
    }
  }
}
