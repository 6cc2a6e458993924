package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects a chain's verdicts and changed predictions.
 *
 * <p>It follows the event streams of the chain's oldest and newest pending sessions at the current
 * node. A stream cannot show that a node is paused or has lost a write, and omits expired verdicts.
 * So while no verdict arrives, the follower also looks up the first and the last pending write.
 */
final class VerdictFollower {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int CHECKS_PER_LOOKUP = 3;

  /** A node sends a heartbeat at least every 5 s. */
  private static final int MAX_SILENT_CHECKS = 12;

  private final WriteQueue queue;
  private final WriteChain chain;
  private final NodePool pool;

  /** An ended stream stays here until the next check, which bounds the rate of reconnections. */
  private final List<VerdictStream> streams = new ArrayList<>(1);

  private @Nullable Cancellable timer;
  private @Nullable Cancellable lookup;
  private long stalledSequence;
  private int stalledCheckCount;

  VerdictFollower(WriteQueue queue, WriteChain chain) {
    this.queue = queue;
    this.chain = chain;
    this.pool = queue.core.pool;
  }

  /** Opens the streams that the acknowledged or blocked writes need. */
  void followWrites() {
    ChainedWrite first = chain.findFirstUnresolved();
    if (first != null && first.awaitsVerdict() && queue.core.areVerdictsFollowed()) {
      ChainedWrite acknowledged = chain.findLastAcknowledged();
      ChainedWrite last = acknowledged == null ? first : acknowledged;
      closeStreams(
          stream ->
              (!stream.carriesWrite(first) && !stream.carriesWrite(last))
                  || (stream.wasChecked && stream.nodeIndex != pool.getCurrentIndex()));
      openStream(first);
      openStream(last);
    } else if (streams.isEmpty()) {
      return;
    }
    if (timer == null) {
      timer = pool.scheduler.scheduleTask(CHECK_INTERVAL_NANOS, this::checkProgress);
    }
  }

  void markPredictionsStale() {
    streams.forEach(stream -> stream.hasStalePredictions = true);
  }

  void stop() {
    closeStreams(stream -> true);
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (lookup != null) {
      lookup.cancel();
      lookup = null;
    }
  }

  private void checkProgress() {
    timer = null;
    for (VerdictStream stream : streams) {
      stream.wasChecked = true;
      stream.silentCheckCount++;
    }
    boolean hasCredential = queue.findCredential() != null;
    closeStreams(
        stream -> !hasCredential || stream.hasEnded || stream.silentCheckCount > MAX_SILENT_CHECKS);
    followWrites();
    ChainedWrite first = chain.findFirstUnresolved();
    if (first == null || !first.awaitsVerdict()) {
      return;
    }
    stalledCheckCount = first.sequence == stalledSequence ? stalledCheckCount + 1 : 0;
    stalledSequence = first.sequence;
    if (stalledCheckCount % CHECKS_PER_LOOKUP == 1) {
      lookUpWrite(first);
    } else if (stalledCheckCount > 0) {
      refreshPredictions();
    }
  }

  private void lookUpWrite(ChainedWrite write) {
    sendLookup(
        new Request.GetWrite(write.stored.session(), write.sequence),
        result -> handleLookup(write, result));
  }

  private void handleLookup(ChainedWrite write, Result<WriteReply> result) {
    if (chain.findUnresolvedWrite(write.sequence) == null) {
      return;
    }
    if (result.value() != null) {
      chain.applyStatus(result.value());
    } else if (result.hasCode(ErrorCode.EXPIRED)) {
      chain.applyExpiry(write, Objects.requireNonNull(result.findProblem()));
    } else if (result.hasCode(ErrorCode.NOT_FOUND) && isPermanentObstacle(write)) {
      try {
        queue.abandonWrite(write.sequence);
      } catch (IOException e) {
        queue.core.observer.onError(Failure.ofCause(e));
      }
      return;
    } else if (result.hasCode(ErrorCode.NOT_FOUND) || result.hasCode(ErrorCode.SESSION_AHEAD)) {
      chain.sender.resendFrom(write.sequence);
      return;
    } else {
      // A verdict that is beyond a cut uplink is pending like any other.
      if (!result.hasCode(ErrorCode.COMMIT_UNREACHABLE)) {
        queue.core.observer.onError(Objects.requireNonNull(result.failure()));
      }
      return;
    }
    ChainedWrite next =
        write.isResolved ? chain.findFirstUnresolved() : chain.findLastAcknowledged();
    if (next != null
        && next.sequence > write.sequence
        && (next.mayBeHeld() || next.awaitsVerdict())) {
      lookUpWrite(next);
    } else {
      refreshPredictions();
    }
  }

  /**
   * Returns whether a size limit or its records block {@code write}, and later writes wait behind
   * it.
   */
  private boolean isPermanentObstacle(ChainedWrite write) {
    return write.blockingProblem != null
        && (write.blockingProblem.hasCode(ErrorCode.TOO_LARGE)
            || Protocol.RECORDS_FIELD.equals(write.blockingProblem.field()))
        && !write.wasEverAcknowledged()
        && chain.findWriteAfter(write.sequence) != null;
  }

  /** Fetches the predictions that changed while a stream was not open. */
  private void refreshPredictions() {
    for (VerdictStream stream : streams) {
      if (stream.hasStalePredictions && lookup == null) {
        stream.hasStalePredictions = false;
        sendLookup(
            new Request.GetSession(stream.session),
            result -> {
              if (result.value() == null) {
                stream.hasStalePredictions = true;
              } else {
                result.value().pending().forEach(chain::applyStatus);
              }
            });
      }
    }
  }

  private <T> void sendLookup(Request<T> request, Consumer<Result<T>> onResult) {
    BearerCredential credential = lookup == null ? queue.findCredential() : null;
    if (credential != null) {
      lookup =
          pool.sendRequest(
              request,
              credential,
              pool.getCurrentIndex(),
              result -> {
                lookup = null;
                onResult.accept(result);
              });
    }
  }

  private void openStream(ChainedWrite write) {
    for (VerdictStream stream : streams) {
      if (stream.carriesWrite(write)) {
        return;
      }
    }
    BearerCredential credential = queue.findCredential();
    if (credential != null) {
      streams.add(
          new VerdictStream(
              write.stored.session(), chain.getFirstSequenceOfSession(write) - 1, credential));
    }
  }

  private void closeStreams(Predicate<VerdictStream> condition) {
    for (int index = streams.size() - 1; index >= 0; index--) {
      if (condition.test(streams.get(index))) {
        streams.remove(index).handle.cancel();
      }
    }
  }

  private final class VerdictStream implements Transport.StreamHandler {
    final String session;
    final int nodeIndex = pool.getCurrentIndex();
    final Cancellable handle;
    SessionTokens.Snapshot coveredTokens;
    int silentCheckCount;
    boolean wasChecked;
    boolean hasEnded;
    boolean hasStalePredictions = true;

    VerdictStream(String session, long afterSequence, BearerCredential credential) {
      this.session = session;
      // A verdict is final at any node, so a stream needs no guarantee of the other tokens.
      SessionTokens.Snapshot all = queue.tokens.getSnapshot();
      coveredTokens =
          new SessionTokens.Snapshot(
              SessionTokens.selectHeaderTokens(all.tokens()), all.resetCount());
      this.handle =
          pool.transport.openStream(
              nodeIndex, session, afterSequence, credential, coveredTokens.tokens(), this);
    }

    boolean carriesWrite(ChainedWrite write) {
      return session.equals(write.stored.session());
    }

    @Override
    public void onVerdicts(List<WriteReply> verdicts, String sessionToken) {
      // A verdict must not be reported without its token, or to another principal.
      if (!queue.tokens.isCurrent(coveredTokens) || queue.findCredential() == null) {
        closeStreams(this::equals);
      } else {
        onHeartbeat();
        queue.tokens.replaceTokens(coveredTokens, sessionToken);
        coveredTokens =
            new SessionTokens.Snapshot(List.of(sessionToken), coveredTokens.resetCount());
        verdicts.forEach(chain::applyStatus);
      }
      followWrites();
    }

    @Override
    public void onPrediction(WriteReply prediction) {
      chain.applyStatus(prediction);
    }

    @Override
    public void onHeartbeat() {
      silentCheckCount = 0;
    }

    @Override
    public void onEnd(@Nullable Problem problem) {
      hasEnded = true;
      if (problem != null && problem.hasCode(ErrorCode.UNAUTHORIZED)) {
        pool.recordUnauthorized();
        pool.switchToNextNode(nodeIndex);
      }
    }
  }
}
