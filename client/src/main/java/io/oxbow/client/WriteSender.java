package io.oxbow.client;

import io.oxbow.api.BatchReply;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/** Sends a session's writes in order, one batch at a time, on the session's sender thread. */
final class WriteSender implements Runnable {
  private static final long MIN_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  private final WriteWindow window;
  private final NodePool pool;
  private final CallbackDispatcher callbacks;
  private int batchLimit = Protocol.MAX_BATCH_WRITES;

  WriteSender(WriteWindow window, NodePool pool, CallbackDispatcher callbacks) {
    this.window = window;
    this.pool = pool;
    this.callbacks = callbacks;
  }

  @Override
  public void run() {
    long backoffMillis = MIN_BACKOFF_MILLIS;
    try {
      for (List<WriteBody> batch = window.takeBatch(batchLimit);
          !batch.isEmpty();
          batch = window.takeBatch(batchLimit)) {
        try {
          sendBatch(batch);
          backoffMillis = MIN_BACKOFF_MILLIS;
        } catch (RuntimeException e) {
          window.resendFrom(Objects.requireNonNull(batch.get(0).sequence()));
          Thread.sleep(backoffMillis);
          callbacks.reportError(e);
          backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendBatch(List<WriteBody> batch) {
    List<BatchReply.Result> results = fetchResults(batch);
    if (results.isEmpty()) {
      return;
    }
    Problem obstacle;
    try {
      obstacle = window.applyResults(batch, results);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      callbacks.deliverVerdicts();
    }
    for (BatchReply.Result result : results) {
      WriteReply reply = result.write();
      SubmittedWrite handle =
          reply == null ? null : window.findAcknowledgedHandle(reply.sequence());
      if (reply != null && handle != null) {
        handle.completeAcknowledgement(reply);
      }
    }
    if (obstacle != null) {
      if (obstacle.retrySafe()) {
        // Inside a batch, a node's own trouble is a result, which the exchange does not see.
        int nodeIndex = pool.getCurrentIndex();
        pool.switchNode(nodeIndex, (nodeIndex + 1) % pool.getNodeCount());
      }
      throw new RefusedException(obstacle);
    }
  }

  /** A refused credential, session token or header size says nothing about the writes. */
  private static boolean isAboutBody(Problem problem) {
    return WriteWindow.isAboutContent(problem)
        && problem.status() != 403
        && !Protocol.SESSION_TOKEN_HEADER.equals(problem.field())
        && !Protocol.HEADERS_FIELD.equals(problem.field());
  }

  /** Returns a result for each write, or none if the batch must be sent again in parts. */
  private List<BatchReply.Result> fetchResults(List<WriteBody> batch) {
    Exchange exchange = pool.createExchange(OxbowClient.createBatchRequest(batch));
    try {
      List<BatchReply.Result> results = exchange.fetchReply(BatchReply.class).results();
      batchLimit = Math.min(2 * batchLimit, Protocol.MAX_BATCH_WRITES);
      return results;
    } catch (RefusedException e) {
      if (!isAboutBody(e.getProblem())) {
        throw e;
      }
      // One write can make the whole request too large or too deep. Halving isolates it.
      if (batch.size() == 1) {
        return List.of(new BatchReply.Result(null, e.getProblem()));
      }
      batchLimit = batch.size() / 2;
      window.resendFrom(Objects.requireNonNull(batch.get(0).sequence()));
      return List.of();
    } catch (UnavailableException e) {
      window.markPossiblyAccepted(batch);
      throw e;
    } finally {
      if (exchange.hasUnansweredAttempt()) {
        window.markPossiblyAccepted(batch);
      }
    }
  }
}
