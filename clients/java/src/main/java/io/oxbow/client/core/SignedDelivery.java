package io.oxbow.client.core;

import io.oxbow.api.DeliveryReply;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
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
    for (SignedBatch batch : state.listBatches()) {
      if (batch.content() != null
          && !batch.principal().equals(credential.principal())
          && core.hasWriteOf(batch)) {
        round.add(batch);
      }
    }
    sendNextBatch(credential);
  }

  /** Ends the round, whose token or batches are out of date. */
  void restartDelivery() {
    stop();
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
              handleResult(batch, result);
              sendNextBatch(credential);
            });
  }

  private void handleResult(SignedBatch batch, Result<DeliveryReply> result) {
    DeliveryReply reply = result.value();
    if (reply == null && result.findProblem() == null) {
      // No node answers. The next poll begins again.
      round.clear();
      return;
    }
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
