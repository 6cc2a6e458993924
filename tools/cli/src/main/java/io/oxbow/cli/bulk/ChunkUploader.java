package io.oxbow.cli.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.Reason;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.fleet.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One of an import's sessions. Sends its chunk n as write n, so the session itself is the restart
 * checkpoint. A chunk of records requires the one before it, so the committed ones are a prefix. A
 * chunk that an earlier session committed is sent as a {@code noop}, which keeps the numbering.
 * Calls are independent: those of an earlier run are sent again, only to fetch their verdicts.
 *
 * <p>The reading thread calls it. One batch is in flight on another thread meanwhile.
 */
final class ChunkUploader {
  /** Called on any thread. */
  interface Listener {
    /** Precedes the first attempt to send {@code chunk}. */
    default void onSending(Chunk chunk, long sequence) {}

    /** Follows {@link #onSending} for a batch's chunks. If it throws, they are not sent. */
    default void onBatchReady() {}

    /** Follows the verdicts of a batch's chunks. */
    default void onBatchDecided() {}

    void onCommitted(Chunk chunk, boolean isFromEarlierRun);

    void onRejected(Chunk chunk, Reason reason);
  }

  /**
   * Where a session resumes.
   *
   * @param decidedSequence an earlier run got the verdicts of {@code session} through this one
   * @param committedCount the number of chunks that committed in the sessions that it replaces
   */
  record Checkpoint(String session, long decidedSequence, long committedCount) {}

  private record PendingChunk(Chunk chunk, long sequence) {}

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(30);

  /**
   * Short, so that an interrupted import has saved the observations of what a node acknowledged.
   */
  private static final Duration FIRST_VERDICT_WAIT = Duration.ofSeconds(1);

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final ClientOptions options;
  private final ImportPlan plan;
  private final Checkpoint checkpoint;
  private final Listener listener;

  /** Used by the batch in flight. */
  private final ObservationFile observations;

  private Duration verdictWait = FIRST_VERDICT_WAIT;
  private volatile boolean hasDecidedNewBatch;

  /** Replaced by the batch in flight. */
  private OxbowClient client;

  private List<PendingChunk> batch = new ArrayList<>();
  private int batchBytes;
  private long sequence;
  private CompletableFuture<?> inFlight = CompletableFuture.completedFuture(null);

  /** The uploader owns {@code options}, whose nodes it rotates. */
  ChunkUploader(
      ClientOptions options,
      ImportPlan plan,
      Checkpoint checkpoint,
      ObservationFile observations,
      Listener listener) {
    this.options = options;
    client = new OxbowClient(options);
    this.plan = plan;
    this.checkpoint = checkpoint;
    this.listener = listener;
    this.observations = observations;
    observations.removeThrough(checkpoint.decidedSequence());
    observations.saveChanges();
  }

  /** Returns whether an earlier run saved the reply to its last batch. Precedes the first chunk. */
  boolean hasSavedAcknowledgement() {
    return observations.hasAcknowledgement(checkpoint.decidedSequence() + 1);
  }

  /** Returns whether the batch that an earlier run can have left undecided has its verdicts. */
  boolean hasDecidedNewBatch() {
    return hasDecidedNewBatch;
  }

  void addChunk(Chunk chunk) {
    if (++sequence <= checkpoint.decidedSequence() && !plan.isCallPerRow()) {
      listener.onCommitted(chunk, true);
      return;
    }
    if (batchBytes + chunk.argumentsJson().length > MAX_BATCH_BYTES
        || batch.size() == Protocol.MAX_BATCH_WRITES) {
      startBatch();
    }
    batch.add(new PendingChunk(chunk, sequence));
    batchBytes += chunk.argumentsJson().length;
  }

  /** Returns once every chunk has its verdict. */
  void awaitVerdicts() {
    startBatch();
    awaitBatch();
  }

  private void startBatch() {
    awaitBatch();
    if (batch.isEmpty()) {
      return;
    }
    List<PendingChunk> remaining = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    remaining.forEach(pending -> listener.onSending(pending.chunk(), pending.sequence()));
    inFlight =
        CompletableFuture.runAsync(
            () -> {
              listener.onBatchReady();
              verdictWait = FIRST_VERDICT_WAIT;
              if (!Polling.waitUntil(RETRY_TIMEOUT, () -> commitWrites(remaining))) {
                throw new CommandException(
                    "no commit for "
                        + RETRY_TIMEOUT.toSeconds()
                        + " s; run the command again to resume");
              }
              listener.onBatchDecided();
            },
            Thread.ofPlatform().daemon()::start);
  }

  private void awaitBatch() {
    try {
      inFlight.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  /** Removes the chunks that have their verdicts, and returns whether none remains. */
  private boolean commitWrites(List<PendingChunk> remaining) {
    long lastSequence = remaining.getLast().sequence();
    List<WriteBody> bodies = remaining.stream().map(this::createBody).toList();
    List<BatchReply.Result> results = client.sendBatch(bodies, verdictWait).results();
    boolean hasWaitedFully = verdictWait.equals(VERDICT_WAIT);
    verdictWait = VERDICT_WAIT;
    for (BatchReply.Result result : results) {
      WriteReply reply = result.write();
      if (reply != null && !reply.hasVerdict()) {
        observations.addObservations(reply.sequence(), reply.observations());
      }
    }
    observations.saveChanges();
    for (BatchReply.Result result : results) {
      Problem problem = result.error();
      WriteReply reply = result.write();
      if (problem != null && problem.hasCode(ErrorCode.SEQUENCE_REUSED) && plan.isCallPerRow()) {
        throw new CommandException(
            "another import that shares rows with this one has cancelled the call on line %d. Run this command again to see which rows were imported"
                .formatted(remaining.getFirst().chunk().lineNumber()));
      }
      if (problem != null && !problem.retrySafe()) {
        throw createStopError(remaining.getFirst(), "refused: " + problem.detail());
      }
      if (reply == null || !reply.hasVerdict()) {
        if (reply != null && hasWaitedFully && remaining.size() == bodies.size()) {
          // An isolated node acknowledges writes, so the client itself would never leave it.
          client = new OxbowClient(options.rotateNodes());
        }
        return false;
      }
      reportVerdict(remaining.removeFirst(), reply.reason());
    }
    hasDecidedNewBatch = lastSequence > checkpoint.decidedSequence();
    observations.removeThrough(lastSequence);
    observations.saveChanges();
    return true;
  }

  private void reportVerdict(PendingChunk pending, @Nullable Reason reason) {
    if (reason == null) {
      listener.onCommitted(
          pending.chunk(),
          pending.sequence()
              <= Math.max(checkpoint.decidedSequence(), checkpoint.committedCount()));
    } else if (plan.isCallPerRow()) {
      listener.onRejected(pending.chunk(), reason);
    } else {
      throw createStopError(
          pending, "rejected: " + reason.message() + RecordImportPlan.getAdvice(reason.code()));
    }
  }

  private CommandException createStopError(PendingChunk pending, String cause) {
    String format =
        plan.isCallPerRow()
            ? "the call on line %1$d was %2$s. The rows before it have their verdicts: remove the cause"
                + " and run the same command to resume"
            : "the chunk that starts on line %1$d was %2$s. Other chunks may have committed: the same"
                + " command skips them, but a changed file is a new import";
    return new CommandException(
        format.formatted(pending.chunk().lineNumber(), TextTable.escapeControls(cause)));
  }

  private WriteBody createBody(PendingChunk pending) {
    boolean isCommitted = pending.sequence() <= checkpoint.committedCount();
    JsonNode arguments =
        isCommitted
            ? JsonNodeFactory.instance.objectNode()
            : JsonNodeFactory.instance.rawValueNode(
                new RawValue(plan.formatArguments(pending.chunk())));
    List<WriteReference> requires =
        plan.isCallPerRow() || pending.sequence() == 1
            ? null
            : List.of(new WriteReference(null, pending.sequence() - 1));
    return new WriteBody(
        checkpoint.session(),
        pending.sequence(),
        isCommitted ? "noop" : plan.getProcedure(),
        arguments,
        requires,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        observations.findObservations(pending.sequence()));
  }
}
