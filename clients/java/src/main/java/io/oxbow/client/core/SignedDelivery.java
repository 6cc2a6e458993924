package io.oxbow.client.core;

import io.oxbow.api.DeliveryReply;
import io.oxbow.api.Problem;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the signed batches of earlier principals with the current token, one at a time. A round
 * tries each once, and leaves a chain at its first batch that is not accepted.
 */
final class SignedDelivery {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A readiness probe that takes longer may have outlasted a gap in the network. */
  private static final long MAX_PROBE_NANOS = TimeUnit.SECONDS.toNanos(3);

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

  /** By signature, the monotonic time of this opening's signings. */
  private final Map<String, Long> signingNanos = new HashMap<>();

  /** Whether the last request got no answer, so that the site is probed during the next. */
  private boolean isProbing;

  private @Nullable Cancellable probe;
  private long probeStartNanos;

  // What the probes during the current request have shown.
  private boolean wasSiteReady;
  private boolean wasSiteUnreachable;

  SignedDelivery(SessionCore core, SigningState state) {
    this.core = core;
    this.pool = core.pool;
    this.state = state;
    nextRoundNanos = pool.scheduler.getNanos();
  }

  void recordSigning(String signature) {
    signingNanos.put(signature, pool.scheduler.getNanos());
  }

  /** Starts a round if one is due. It is called every second. */
  void deliverBatches(BearerCredential credential) {
    if (request != null && isProbing && !hasFinishedRound) {
      probeSite(credential);
    }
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

  /** A principal's own batches are among them only if they need it, or to keep their order. */
  private List<SignedBatch> listDeliverableBatches(BearerCredential credential) {
    List<SignedBatch> batches = state.listBatches();
    batches.removeIf(batch -> batch.content() == null || !core.hasWriteOf(batch));
    return batches.stream().anyMatch(batch -> needsDelivery(batch, credential))
        ? batches
        : List.of();
  }

  /**
   * Only its certificate shows a node that a write was submitted with a token that is now revoked.
   * A node would also reject the writes of an expired token, so those are left to their principal's
   * next one.
   */
  private boolean needsDelivery(SignedBatch batch, BearerCredential credential) {
    SignedBatch.Signer signer = batch.signer();
    return !batch.principal().equals(credential.principal())
        || (signer != null
            && pool.scheduler.getWallClockMillis() < signer.expiresAtMillis()
            && !signer.tokenHash().equals(SigningKey.computeTokenHash(credential.bearerToken())));
  }

  /** Ends the round, whose token or batches are out of date. */
  void restartDelivery() {
    stop();
    hasFinishedRound = false;
    isProbing = false;
    nextRoundNanos = pool.scheduler.getNanos();
  }

  void stop() {
    round.clear();
    cancelProbe();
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
    String certificate = batch.selectCertificate(pool.findSite(pool.getCurrentIndex()));
    wasSiteReady = false;
    wasSiteUnreachable = false;
    request =
        pool.sendRequest(
            new Request.DeliverWrites(
                new SignedWrites(
                    certificate,
                    content.payload(),
                    content.signature(),
                    getAgeMillis(batch, content)),
                content.payload().length() * NANOS_PER_CHARACTER),
            credential,
            pool.getCurrentIndex(),
            result -> {
              request = null;
              cancelProbe();
              Problem problem = result.findProblem();
              isProbing = result.value() == null && (problem == null || problem.retrySafe());
              if (isProbing) {
                // Behind a proxy that drops only these requests, the current principal's writes
                // stop waiting.
                hasFinishedRound |= wasSiteReady && !wasSiteUnreachable;
                round.clear();
                return;
              }
              if (problem != null
                  && !certificate.equals(
                      batch.selectCertificate(pool.findSite(result.nodeIndex())))) {
                round.addFirst(batch);
              } else {
                handleAnswer(batch, result.value(), pool.findSite(result.nodeIndex()));
              }
              hasFinishedRound |= round.isEmpty();
              sendNextBatch(credential);
            });
  }

  /** Returns the larger of both clocks' ages; see {@link ChainedWrite#findResendAgeMillis}. */
  private long getAgeMillis(SignedBatch batch, SignedWrites content) {
    long nowNanos = pool.scheduler.getNanos();
    long startNanos = signingNanos.getOrDefault(content.signature(), nowNanos);
    return Math.max(
        pool.scheduler.getWallClockMillis() - batch.signedAtMillis(),
        TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos));
  }

  private void probeSite(BearerCredential credential) {
    if (probe == null) {
      probeStartNanos = pool.scheduler.getNanos();
      probe =
          pool.sendRequest(
              new Request.CheckReady(),
              credential,
              pool.getCurrentIndex(),
              result -> {
                cancelProbe();
                wasSiteReady |= result.value() != null;
                wasSiteUnreachable |= result.value() == null || result.wasRetried();
              });
    }
  }

  private void cancelProbe() {
    if (probe != null) {
      wasSiteUnreachable |= pool.scheduler.getNanos() - probeStartNanos > MAX_PROBE_NANOS;
      probe.cancel();
      probe = null;
    }
  }

  private void handleAnswer(
      SignedBatch batch, @Nullable DeliveryReply reply, @Nullable String site) {
    nextRoundNanos = pool.scheduler.getNanos() + ROUND_INTERVAL_NANOS;
    if (reply == null || reply.code() != null) {
      round.removeIf(
          later -> later.principal().equals(batch.principal()) && later.chain() == batch.chain());
    } else if (reply.durability() == WriteReply.Durability.REPLICATED) {
      try {
        state.storeDelivery(batch, site);
        signingNanos.remove(Objects.requireNonNull(batch.content()).signature());
      } catch (IOException e) {
        core.observer.onError(Failure.ofCause(e));
      }
    }
  }
}
