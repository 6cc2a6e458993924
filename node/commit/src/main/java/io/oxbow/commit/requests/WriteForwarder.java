package io.oxbow.commit.requests;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.api.ErrorCode;
import io.oxbow.commit.admission.LeaderLink;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Query;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Gets batches of writes into the log, through whichever member leads. The results come from this
 * member's own execution of the batch, which it recognises by a random submitter id. After a leader
 * change it sends again, which the sessions' high-water marks make safe. Owned by the main loop.
 */
public final class WriteForwarder implements LeaderLink.Listener {
  private static final long RETRY_MILLIS = 50;

  private final Environment environment;
  private final EventLoop loop;
  private final RequestSettings settings;
  private final LeaderLink leader;
  private final Map<Long, Batch> batchesById = new LinkedHashMap<>();
  private long pendingBytes;
  private boolean retryScheduled;

  private static final class Batch {
    final byte[] payload;
    final int writeCount;
    final long startMillis;
    final Consumer<List<WriteResult>> onResults;

    /** The copies that may be in the log. */
    int sentCount;

    boolean inFlight;

    /** Whether an interrupted section may have executed some of its writes. */
    boolean wasInterrupted;

    Batch(byte[] payload, int writeCount, long startMillis, Consumer<List<WriteResult>> onResults) {
      this.payload = payload;
      this.writeCount = writeCount;
      this.startMillis = startMillis;
      this.onResults = onResults;
    }
  }

  public WriteForwarder(Environment environment, RequestSettings settings, LeaderLink leader) {
    this.environment = environment;
    this.loop = environment.getMainLoop();
    this.settings = settings;
    this.leader = leader;
    leader.addListener(this);
  }

  /** Submits the payload of a direct section, and calls back with a result for each write. */
  public void submitBatch(byte[] payload, int writeCount, Consumer<List<WriteResult>> onResults) {
    if (pendingBytes >= settings.maxPendingWriteBytes()) {
      Refusal refusal =
          new Refusal(ErrorCode.OVERLOADED, pendingBytes + " bytes of writes await their verdicts");
      onResults.accept(Collections.nCopies(writeCount, refusal));
      return;
    }
    pendingBytes += payload.length;
    batchesById.put(
        environment.getRandom().nextLong(),
        new Batch(payload, writeCount, environment.getClock().getMonotonicMillis(), onResults));
    sendBatches();
  }

  @Override
  public void onLeaderConnected() {
    batchesById.values().forEach(batch -> batch.inFlight = false);
    sendBatches();
  }

  public void onApplied(CommandResult result) {
    for (CommandResult.DirectResult direct : result.directResults()) {
      Batch batch = batchesById.get(direct.submitterId());
      if (batch != null && direct.results().size() < batch.writeCount) {
        batch.wasInterrupted = true;
      } else if (batch != null) {
        // Another copy, or an interrupted section, may execute what this one refused.
        finishBatch(
            direct.submitterId(),
            batch.sentCount == 1 && !batch.wasInterrupted
                ? direct.results()
                : direct.results().stream()
                    .map(each -> isRetriable(each) ? createOutcomeUnknown() : each)
                    .toList());
      }
    }
  }

  @Override
  public void onLeaderMessage(Envelope message) {
    Batch batch = batchesById.get(message.getQueryReply().getQueryId());
    if (message.hasQueryReply() && batch != null) {
      batch.sentCount--;
      batch.inFlight = false;
    }
  }

  /** Sends in order, and stops at the first batch that has to wait. */
  private void sendBatches() {
    for (Map.Entry<Long, Batch> entry : batchesById.entrySet()) {
      Batch batch = entry.getValue();
      if (!batch.inFlight) {
        if (!sendBatch(entry.getKey(), batch.payload)) {
          break;
        }
        batch.inFlight = true;
        batch.sentCount++;
      }
    }
    if (!retryScheduled && !batchesById.isEmpty()) {
      retryScheduled = true;
      loop.schedule(RETRY_MILLIS, this::retryBatches);
    }
  }

  private boolean sendBatch(long submitterId, byte[] payload) {
    if (!leader.isConnected()) {
      return false;
    }
    leader.sendMessage(
        Envelope.newBuilder()
            .setQuery(
                Query.newBuilder()
                    .setQueryId(submitterId)
                    .setPayload(UnsafeByteOperations.unsafeWrap(payload))));
    return true;
  }

  private void retryBatches() {
    retryScheduled = false;
    long nowMillis = environment.getClock().getMonotonicMillis();
    for (long id : List.copyOf(batchesById.keySet())) {
      Batch batch = batchesById.get(id);
      if (batch != null
          && nowMillis - batch.startMillis
              >= (batch.sentCount == 0
                  ? settings.leaderWaitMillis()
                  : settings.writeTimeoutMillis())) {
        Refusal refusal =
            batch.sentCount == 0
                ? new Refusal(ErrorCode.COMMIT_UNREACHABLE, "this member reaches no leader")
                : createOutcomeUnknown();
        finishBatch(id, Collections.nCopies(batch.writeCount, refusal));
      }
    }
    sendBatches();
  }

  private void finishBatch(long id, List<WriteResult> results) {
    Batch batch = batchesById.remove(id);
    if (batch != null) {
      pendingBytes -= batch.payload.length;
      batch.onResults.accept(results);
    }
  }

  private static boolean isRetriable(WriteResult result) {
    return result instanceof Refusal refusal && refusal.code().isRetrySafe();
  }

  static Refusal createOutcomeUnknown() {
    return new Refusal(
        ErrorCode.OUTCOME_UNKNOWN,
        "the write may have committed; retry with the same session and sequence");
  }
}
