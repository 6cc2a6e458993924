package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects a session's verdicts and changed predictions, on the session's follower thread.
 *
 * <p>It follows the current node's event stream. The stream cannot show that a node is paused or
 * has lost a write, so while writes are pending it also looks up the first and the last of them.
 */
final class VerdictFollower implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_GROUPED_EVENTS = 1000;

  private final String session;
  private final WriteWindow window;
  private final OxbowClient client;
  private final NodePool pool;
  private final CallbackDispatcher callbacks;
  private @Nullable EventStream stream;
  private SessionTokens.Snapshot streamTokens;
  private long lastLookupNanos = System.nanoTime();

  /** Set while no stream is open, and until the predictions that it missed are fetched. */
  private boolean predictionsStale = true;

  VerdictFollower(
      String session,
      WriteWindow window,
      OxbowClient client,
      NodePool pool,
      CallbackDispatcher callbacks) {
    this.session = session;
    this.window = window;
    this.client = client;
    this.pool = pool;
    this.callbacks = callbacks;
    this.streamTokens = pool.getSessionTokens().takeSnapshot();
  }

  @Override
  public void run() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        try {
          followStream();
          if (System.nanoTime() - lastLookupNanos >= LOOKUP_INTERVAL.toNanos()) {
            lastLookupNanos = System.nanoTime();
            lookUpPendingWrites();
          }
        } catch (RuntimeException e) {
          closeStream();
          Thread.sleep(LOOKUP_INTERVAL.toMillis());
          callbacks.reportError(e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closeStream();
    }
  }

  private void followStream() throws InterruptedException {
    if (stream != null && (stream.hasEnded() || stream.getNodeIndex() != pool.getCurrentIndex())) {
      closeStream();
    }
    if (stream == null) {
      if (window.getPendingCount() == 0 && predictionsStale) {
        Thread.sleep(POLL_INTERVAL.toMillis());
        return;
      }
      streamTokens = pool.getSessionTokens().takeSnapshot();
      Request request =
          Request.create("GET", "/v1/sessions/%s/verdicts", session)
              .withParameter("after", window.getFinishedSequence());
      stream = new EventStream(pool, request, streamTokens);
    }
    EventStream.Event event = stream.pollEvent(POLL_INTERVAL);
    if (event == null) {
      return;
    }
    // Each wake-up of the callback thread syncs the outbox, so waiting events are applied together.
    try {
      for (int eventCount = 1; event != null; eventCount++) {
        applyEvent(event);
        event = eventCount < MAX_GROUPED_EVENTS ? stream.pollEvent(Duration.ZERO) : null;
      }
    } finally {
      callbacks.deliverVerdicts();
    }
  }

  private void applyEvent(EventStream.Event event) {
    switch (event.type()) {
      case "verdict", "prediction" ->
          window.applyStatus(Json.decodeReply(event.data().getBytes(UTF_8), WriteReply.class));
      case "token" ->
          streamTokens = pool.getSessionTokens().advanceStream(streamTokens, event.data());
      default -> {}
    }
  }

  private void lookUpPendingWrites() {
    long lastSequence = window.getLastAcknowledgedSequence();
    if (lastSequence == 0) {
      return;
    }
    if (predictionsStale) {
      client.getSessionState(session).pending().forEach(this::applyStatus);
      predictionsStale = false;
    }
    window.takeDoubtfulSequences().forEach(this::lookUpWrite);
    lookUpWrite(lastSequence);
    long sequence = window.getFinishedSequence() + 1;
    // The stream omits expired verdicts, and those that another replica set holds.
    while (sequence < lastSequence && (window.hasVerdict(sequence) || lookUpWrite(sequence))) {
      sequence++;
      if (System.nanoTime() - lastLookupNanos >= POLL_INTERVAL.toNanos()) {
        break;
      }
    }
  }

  /** Returns whether the write is no longer tentative. */
  private boolean lookUpWrite(long sequence) {
    try {
      Optional<WriteReply> status = client.getWrite(session, sequence, Duration.ZERO);
      status.ifPresentOrElse(this::applyStatus, () -> window.resendFrom(sequence));
      return status.filter(WriteReply::hasVerdict).isPresent();
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.SESSION_AHEAD)) {
        // The token names a write that the node lacks.
        window.resendFrom(sequence);
        return false;
      }
      if (!e.hasCode(ErrorCode.EXPIRED)) {
        throw e;
      }
      window.applyExpiry(sequence, e.getProblem());
      callbacks.deliverVerdicts();
      return true;
    }
  }

  private void applyStatus(WriteReply status) {
    window.applyStatus(status);
    callbacks.deliverVerdicts();
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
      stream = null;
      predictionsStale = true;
    }
  }
}
