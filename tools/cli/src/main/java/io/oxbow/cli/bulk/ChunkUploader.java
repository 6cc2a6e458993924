package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import io.oxbow.api.BatchReply;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.Reason;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.TextTable;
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
 * checkpoint. A chunk of records requires the one before it, so the committed ones are a prefix.
 * Calls are independent: those of an earlier run are sent again, only to fetch their verdicts.
 *
 * <p>The reading thread calls it. One batch is in flight on another thread meanwhile.
 */
final class ChunkUploader {
  /** Called on any thread. */
  interface Listener {
    void onCommitted(Chunk chunk, boolean isFromEarlierRun);

    void onRejected(Chunk chunk, Reason reason);
  }

  private record PendingChunk(Chunk chunk, long sequence) {}

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final OxbowClient client;
  private final String session;
  private final ImportPlan plan;
  private final long decidedSequence;
  private final Listener listener;
  private List<PendingChunk> batch = new ArrayList<>();
  private int batchBytes;
  private long sequence;
  private CompletableFuture<?> inFlight = CompletableFuture.completedFuture(null);

  /** An earlier run got the verdicts through {@code decidedSequence}. */
  ChunkUploader(
      OxbowClient client,
      ImportPlan plan,
      String session,
      long decidedSequence,
      Listener listener) {
    this.client = client;
    this.plan = plan;
    this.session = session;
    this.decidedSequence = decidedSequence;
    this.listener = listener;
  }

  void addChunk(Chunk chunk) {
    if (++sequence <= decidedSequence && !plan.isCallPerRow()) {
      listener.onCommitted(chunk, true);
      return;
    }
    batch.add(new PendingChunk(chunk, sequence));
    batchBytes += chunk.argumentsJson().length;
    if (batchBytes >= MAX_BATCH_BYTES || batch.size() == Protocol.MAX_BATCH_WRITES) {
      startBatch();
    }
  }

  /** Returns once every chunk has its verdict. */
  void awaitVerdicts() {
    startBatch();
    awaitBatch();
  }

  private void startBatch() {
    awaitBatch();
    List<PendingChunk> remaining = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    inFlight =
        CompletableFuture.runAsync(
            () -> {
              if (!Polling.waitUntil(RETRY_TIMEOUT, () -> commitWrites(remaining))) {
                throw new CommandException(
                    "no commit for "
                        + RETRY_TIMEOUT.toSeconds()
                        + " s; run the command again to resume");
              }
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
    if (remaining.isEmpty()) {
      return true;
    }
    List<WriteBody> bodies = remaining.stream().map(this::createBody).toList();
    for (BatchReply.Result result : client.sendBatch(bodies, VERDICT_WAIT).results()) {
      Problem problem = result.error();
      WriteReply reply = result.write();
      if (problem != null && !problem.retrySafe()) {
        throw new CommandException("the import was refused: " + problem.detail());
      }
      if (reply == null || !reply.hasVerdict()) {
        return false;
      }
      reportVerdict(remaining.removeFirst(), reply.reason());
    }
    return true;
  }

  private void reportVerdict(PendingChunk pending, @Nullable Reason reason) {
    if (reason == null) {
      listener.onCommitted(pending.chunk(), pending.sequence() <= decidedSequence);
    } else if (plan.isCallPerRow()) {
      listener.onRejected(pending.chunk(), reason);
    } else {
      String advice =
          reason.code().equals("record_changed")
              ? "; export that record again, or pass --overwrite"
              : "";
      throw new CommandException(
          "the import was rejected: " + TextTable.escapeControls(reason.message()) + advice);
    }
  }

  private WriteBody createBody(PendingChunk pending) {
    JsonNode arguments =
        JsonNodeFactory.instance.rawValueNode(
            new RawValue(new String(pending.chunk().argumentsJson(), UTF_8)));
    List<Long> requires =
        plan.isCallPerRow() || pending.sequence() == 1 ? null : List.of(pending.sequence() - 1);
    return new WriteBody(
        session,
        pending.sequence(),
        plan.getProcedure(),
        arguments,
        requires,
        null,
        null,
        null,
        null);
  }
}
