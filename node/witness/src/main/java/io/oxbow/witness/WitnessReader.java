package io.oxbow.witness;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Invariants;
import io.oxbow.witness.wire.Entry;
import io.oxbow.witness.wire.Read;
import io.oxbow.witness.wire.Reply;
import io.oxbow.witness.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a survey's log ahead of its consumer, from whichever witness has each part.
 * Owned by the client's loop.
 */
public final class WitnessReader {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int MAX_BUFFERED_BATCH_COUNT = 4;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Clock clock;
  private final List<WitnessCaller> callers;
  private final WitnessSurvey survey;
  private final long throughIndex;
  private final Deque<List<WitnessEntry>> batches = new ArrayDeque<>();
  private @Nullable CompletableFuture<List<WitnessEntry>> waiter;
  private @Nullable WitnessException failure;
  private long nextIndex;
  private int callerIndex;
  private boolean isReading;
  private long progressMillis;

  WitnessReader(
      Clock clock,
      List<WitnessCaller> callers,
      WitnessSurvey survey,
      long afterIndex,
      long throughIndex) {
    this.clock = clock;
    this.callers = callers;
    this.survey = survey;
    this.throughIndex = throughIndex;
    nextIndex = afterIndex + 1;
    progressMillis = clock.getMonotonicMillis();
    long reachableIndex = survey.getReachableIndex(afterIndex);
    if (reachableIndex < throughIndex) {
      failure =
          new WitnessException(
              "no witness has entry %d: %s".formatted(reachableIndex + 1, survey.describe()));
    }
  }

  /**
   * Returns the next entries, which belong to one branch, or none at the end. It fails with a
   * {@link WitnessException} if no witness supplies them for a minute. Await each result before the
   * next call.
   */
  public CompletableFuture<List<WitnessEntry>> readNext() {
    Invariants.check(waiter == null, "a read from entry %s is still pending", nextIndex);
    CompletableFuture<List<WitnessEntry>> result = new CompletableFuture<>();
    waiter = result;
    advance();
    return result;
  }

  /** Stops reading ahead. */
  public void close() {
    failure = WitnessClient.createClosedError();
    batches.clear();
  }

  WitnessClient.Operation getOperation() {
    return new WitnessClient.Operation() {
      @Override
      public boolean advance() {
        WitnessReader.this.advance();
        return failure != null || nextIndex > throughIndex;
      }

      @Override
      public void cancel() {
        failure = WitnessClient.createClosedError();
        WitnessReader.this.advance();
      }
    };
  }

  private void advance() {
    if (batches.size() >= MAX_BUFFERED_BATCH_COUNT) {
      progressMillis = clock.getMonotonicMillis();
    } else if (failure == null && nextIndex <= throughIndex) {
      if (clock.getMonotonicMillis() - progressMillis > TIMEOUT_MILLIS) {
        failure =
            new WitnessException(
                "no witness has sent entry %d within %d ms".formatted(nextIndex, TIMEOUT_MILLIS));
      } else if (!isReading) {
        startRead();
      }
    }
    CompletableFuture<List<WitnessEntry>> result = waiter;
    if (result != null && (!batches.isEmpty() || failure != null || nextIndex > throughIndex)) {
      waiter = null;
      if (!batches.isEmpty()) {
        result.complete(batches.removeFirst());
      } else if (failure != null) {
        result.completeExceptionally(failure);
      } else {
        result.complete(List.of());
      }
    }
  }

  /** Stays with one witness while it answers, since that continues without a search. */
  private void startRead() {
    for (int attempt = 0; attempt < callers.size(); attempt++) {
      WitnessCaller caller = callers.get(callerIndex);
      long maxIndex = Math.min(throughIndex, survey.findRangeEnd(caller.getName(), nextIndex));
      if (caller.getLink().isOpen() && maxIndex >= nextIndex) {
        isReading = true;
        Read.Builder read =
            Read.newBuilder()
                .setFirstIndex(nextIndex)
                .setMaxIndex(maxIndex)
                .setHistoryId(
                    Objects.requireNonNull(survey.getLineage()).findBranch(nextIndex).historyId())
                .setMaxBytes(BATCH_BYTES);
        caller.call(Request.newBuilder().setRead(read), this::handleReply);
        return;
      }
      callerIndex = (callerIndex + 1) % callers.size();
    }
  }

  private void handleReply(@Nullable Reply reply) {
    isReading = false;
    Lineage lineage = survey.getLineage();
    if (reply == null
        || lineage == null
        || reply.getEntries().getEntriesCount() == 0
        || reply.getEntries().getHistoryId() != lineage.findBranch(nextIndex).historyId()) {
      // The next tick asks another witness.
      callerIndex = (callerIndex + 1) % callers.size();
      return;
    }
    List<WitnessEntry> batch = new ArrayList<>();
    for (Entry entry : reply.getEntries().getEntriesList()) {
      batch.add(new WitnessEntry(nextIndex++, entry.getTerm(), entry.getCommand().toByteArray()));
    }
    batches.addLast(batch);
    progressMillis = clock.getMonotonicMillis();
    advance();
  }
}
