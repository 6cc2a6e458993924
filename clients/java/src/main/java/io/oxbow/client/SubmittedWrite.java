package io.oxbow.client;

import io.oxbow.api.WriteReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A write that is in the outbox. Both futures fail with {@link RefusedException} if it is refused,
 * with {@link OutcomeUnknownException} if its outcome is unknown, and with {@link
 * UnavailableException} if the session is closed first. Their dependent actions run on the
 * session's threads, and must not block.
 */
public final class SubmittedWrite {
  private final String session;
  private final long sequence;
  private final CompletableFuture<WriteReply> acknowledgement = new CompletableFuture<>();
  private final CompletableFuture<WriteReply> verdict = new CompletableFuture<>();

  SubmittedWrite(String session, long sequence) {
    this.session = session;
    this.sequence = sequence;
  }

  /**
   * Returns the server-side session, {@code NAME.RANDOM}, by which other clients find the write.
   */
  public String getSession() {
    return session;
  }

  public long getSequence() {
    return sequence;
  }

  /** Completes when the site holds the write durably, with its prediction or verdict. */
  public CompletableFuture<WriteReply> getAcknowledgement() {
    return acknowledgement.thenApply(reply -> reply);
  }

  public CompletableFuture<WriteReply> getVerdict() {
    return verdict.thenApply(reply -> reply);
  }

  /** After a timeout the write stays in the outbox, so do not submit it again. */
  public WriteReply awaitAcknowledgement(Duration timeout) {
    return awaitReply(acknowledgement, "acknowledgement", timeout);
  }

  /** After a timeout the write stays in the outbox, so do not submit it again. */
  public WriteReply awaitVerdict(Duration timeout) {
    return awaitReply(verdict, "verdict", timeout);
  }

  void completeAcknowledgement(WriteReply reply) {
    acknowledgement.complete(reply);
  }

  void completeVerdict(WriteReply reply) {
    acknowledgement.complete(reply);
    verdict.complete(reply);
  }

  void completeWithFailure(OxbowException failure) {
    acknowledgement.completeExceptionally(failure);
    verdict.completeExceptionally(failure);
  }

  private WriteReply awaitReply(
      CompletableFuture<WriteReply> future, String description, Duration timeout) {
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof OxbowException failure ? failure : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw new UnavailableException(
          "sequence "
              + sequence
              + " has no "
              + description
              + " after "
              + timeout.toMillis()
              + " ms; it stays in the outbox");
    } catch (InterruptedException e) {
      throw UnavailableException.fromInterrupt();
    }
  }
}
