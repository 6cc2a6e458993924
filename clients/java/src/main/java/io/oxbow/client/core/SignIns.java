package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.CertificateReply;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.SignedWrites;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a certified {@link SigningKey} for the current bearer token. When the token changes, it
 * signs the writes that are still pending, and erases the key. So a submission costs no signature,
 * and the signatures cover the ordering fields too.
 */
final class SignIns {
  /** Small enough for a slow link and for any proxy. */
  private static final int MAX_BATCH_LENGTH = 16 << 10;

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REFUSED_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A certificate is valid only as long as that of its node. */
  private static final long RENEWAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final SessionCore core;
  private final NodePool pool;
  private final SigningState state;
  private final Worker worker;
  private final SignedDelivery delivery;

  /** The token that the key, if there is one, is known to belong to. */
  private @Nullable String keyToken;

  /**
   * It gets no new key until its principal submits again, or the supplier has ceased to give it.
   */
  private @Nullable String signedOutToken;

  private boolean isGenerating;
  private @Nullable Cancellable certification;
  private long nextCertificationNanos;
  private @Nullable String lastSite;

  SignIns(SessionCore core, RecordLog<SigningRecord> log, Worker worker) throws IOException {
    this.core = core;
    this.pool = core.pool;
    this.worker = worker;
    state = new SigningState(log);
    SigningKey key = state.findKey();
    if (key != null && key.certificate() != null) {
      // An outbox of release 0.7.0 has no other record of a verified token.
      pool.getVerifiedTokens(key.principal()).addHash(key.tokenHash());
    }
    delivery = new SignedDelivery(core, state);
    nextCertificationNanos = pool.scheduler.getNanos();
    core.scheduleTask(0, this::pollToken);
  }

  /** Must precede a submission, so that no key signs what another token has submitted. */
  void prepareSubmission(BearerCredential credential) throws IOException {
    signedOutToken = null;
    checkToken(credential.bearerToken());
  }

  void signOut() throws IOException {
    retireKey();
    BearerCredential credential = findCredential();
    signedOutToken = credential == null ? keyToken : credential.bearerToken();
  }

  boolean hasCertifiedKey() {
    SigningKey key = state.findKey();
    BearerCredential credential = findCredential();
    return key != null
        && key.certificate() != null
        && (credential == null
            || key.tokenHash().equals(SigningKey.computeTokenHash(credential.bearerToken())));
  }

  /** Returns whether the writes of {@code credential} must let earlier principals' go first. */
  boolean awaitsDelivery(BearerCredential credential) {
    SigningKey key = state.findKey();
    // The next poll signs with another token's key.
    return (key != null
            && !credential.bearerToken().equals(keyToken)
            && !key.tokenHash().equals(SigningKey.computeTokenHash(credential.bearerToken())))
        || (!credential.bearerToken().equals(signedOutToken) && delivery.isAwaited(credential));
  }

  boolean isDelivered(StoredWrite write) {
    SignedBatch batch = state.findBatch(write.principal(), write.sequence());
    return batch != null
        && batch.content() == null
        && write.refusal() == null
        && core.hasWriteOf(batch);
  }

  /** Returns the site that holds {@code write}, if only another token's delivery has shown that. */
  @Nullable String findHoldingSite(StoredWrite write) {
    SignedBatch batch = state.findBatch(write.principal(), write.sequence());
    return batch != null && write.observations() == null && core.hasWriteOf(batch)
        ? batch.holdingSite()
        : null;
  }

  void stop() {
    cancelCertification();
    delivery.stop();
  }

  private void pollToken() {
    core.scheduleTask(WriteQueue.POLL_INTERVAL_NANOS, this::pollToken);
    BearerCredential credential = findCredential();
    if (credential == null || !credential.bearerToken().equals(signedOutToken)) {
      signedOutToken = null;
    }
    if (credential == null) {
      return;
    }
    runStep(
        () -> {
          checkToken(credential.bearerToken());
          String principal = credential.principal();
          if (principal != null && !credential.bearerToken().equals(signedOutToken)) {
            generateKey(principal, credential);
            certifyKey(credential);
            delivery.deliverBatches(credential);
          }
        });
  }

  /** A renewal that fails during an outage is no sign-out. The sender reports it. */
  private @Nullable BearerCredential findCredential() {
    try {
      return pool.fetchCredential();
    } catch (MalformedTokenException e) {
      return new BearerCredential(null, "");
    } catch (RuntimeException e) {
      return null;
    }
  }

  private void checkToken(String bearerToken) throws IOException {
    if (!bearerToken.equals(keyToken)) {
      SigningKey key = state.findKey();
      if (key != null && !key.tokenHash().equals(SigningKey.computeTokenHash(bearerToken))) {
        retireKey();
      }
      keyToken = bearerToken;
    }
  }

  private void generateKey(String principal, BearerCredential credential) {
    if (state.findKey() != null || isGenerating) {
      return;
    }
    isGenerating = true;
    String token = credential.bearerToken();
    worker.runWork(
        () -> {
          SigningKey key = SigningKey.generate(principal, token);
          return () ->
              runStep(
                  () -> {
                    isGenerating = false;
                    if (!core.isClosed()
                        && token.equals(keyToken)
                        && !token.equals(signedOutToken)) {
                      state.replaceState(key, listPendingBatches());
                      certifyKey(credential);
                    }
                  });
        });
  }

  private void certifyKey(BearerCredential credential) {
    SigningKey key = state.findKey();
    String currentSite = pool.findSite(pool.getCurrentIndex());
    String site = currentSite == null ? lastSite : currentSite;
    long nowNanos = pool.scheduler.getNanos();
    if (lastSite != null && !lastSite.equals(site)) {
      nextCertificationNanos = nowNanos;
    }
    lastSite = site;
    if (key == null || certification != null || nowNanos - nextCertificationNanos < 0) {
      return;
    }
    certification =
        pool.sendRequest(
            new Request.CertifyKey(key.publicKey()),
            credential,
            pool.getCurrentIndex(),
            result -> runStep(() -> storeCertificate(key, result)));
  }

  private void storeCertificate(SigningKey key, Result<CertificateReply> result)
      throws IOException {
    certification = null;
    Problem problem = result.findProblem();
    long nowNanos = pool.scheduler.getNanos();
    nextCertificationNanos =
        nowNanos + (problem == null || problem.retrySafe() ? RETRY_NANOS : REFUSED_RETRY_NANOS);
    CertificateReply reply = result.value();
    if (reply != null && reply.certificate() != null) {
      state.replaceState(
          key.withCertificate(reply, pool.findSite(result.nodeIndex())), listPendingBatches());
      nextCertificationNanos = nowNanos + RENEWAL_NANOS;
    }
  }

  private void retireKey() throws IOException {
    SigningKey key = state.findKey();
    if (key == null) {
      return;
    }
    cancelCertification();
    nextCertificationNanos = pool.scheduler.getNanos();
    WriteQueue queue = core.findQueue(key.principal());
    List<SignedBatch> batches = listPendingBatches();
    try {
      if (queue != null && key.certificate() != null) {
        List<List<OutgoingWrite>> chains =
            queue.releaseWrites(BearerCredential.findCredentialId(key.certificate().certificate()));
        batches.removeIf(batch -> batch.principal().equals(key.principal()));
        for (List<OutgoingWrite> writes : chains) {
          signChain(key, queue, writes, batches);
        }
      }
      storeBatches(batches);
    } catch (IOException e) {
      // The key must go. After a restart, the writes wait for their principal.
      core.observer.onError(Failure.ofCause(e));
      state.eraseLog(batches);
    }
    delivery.restartDelivery();
  }

  private void storeBatches(List<SignedBatch> batches) throws IOException {
    try {
      state.replaceState(null, batches);
    } catch (IOException e) {
      core.releaseSigningSpace();
      state.replaceState(null, batches);
    }
  }

  private void signChain(
      SigningKey key, WriteQueue queue, List<OutgoingWrite> writes, List<SignedBatch> batches) {
    Set<String> omittedFields =
        key.canSignSubmitter() && !pool.unsupportedFields.contains(Protocol.SUBMITTER_FIELD)
            ? Set.of()
            : Set.of(Protocol.SUBMITTER_FIELD);
    String tokens = String.join(",", queue.tokens.getSnapshot().tokens());
    String header =
        "{\"session_token\":" + new String(Json.encodeValue(tokens), UTF_8) + ",\"writes\":[";
    for (int start = 0, end = 0; start < writes.size(); start = end) {
      StringBuilder payload = new StringBuilder(header);
      do {
        writes
            .get(end)
            .omitFields(omittedFields)
            .appendJson(end == start ? payload : payload.append(','));
        end++;
      } while (end < writes.size()
          && payload.length() - header.length() + writes.get(end).write().body().length()
              <= MAX_BATCH_LENGTH);
      String text = payload.append("]}").toString();
      String certificate = Objects.requireNonNull(key.certificate()).certificate();
      StoredWrite last = writes.get(end - 1).write();
      String signature = key.signPayload(text);
      delivery.recordSigning(signature);
      batches.add(
          new SignedBatch(
              key.principal(),
              last.link().chain(),
              writes.get(start).write().sequence(),
              last.sequence(),
              last.session(),
              pool.scheduler.getWallClockMillis(),
              new SignedWrites(certificate, text, signature, 0),
              key.findOtherCertificates(),
              writes.subList(start, end).stream()
                      .allMatch(write -> queue.wasAcknowledged(write.write()))
                  ? null
                  : new SignedBatch.Signer(key.tokenHash(), key.expiresAtMillis()),
              null));
    }
  }

  private List<SignedBatch> listPendingBatches() {
    List<SignedBatch> batches = state.listBatches();
    batches.removeIf(batch -> !core.hasWriteOf(batch));
    return batches;
  }

  private void cancelCertification() {
    if (certification != null) {
      certification.cancel();
      certification = null;
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private void runStep(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      core.observer.onError(Failure.ofCause(e));
    }
  }
}
