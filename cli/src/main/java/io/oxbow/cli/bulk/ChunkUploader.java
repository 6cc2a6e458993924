package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.oxbow.api.BatchReply;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.client.OxbowClient;
import io.oxbow.cluster.fleet.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One of an import's parallel sessions. Sends its chunk n as write n. Each write requires the one
 * before it, so the committed chunks are always a prefix, and the session itself is the restart
 * checkpoint.
 *
 * <p>The reading thread calls it. One batch is in flight on another thread meanwhile.
 */
final class ChunkUploader implements Consumer<Chunker.Chunk> {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_CHUNKS = 256;
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final OxbowClient client;
  private final String session;
  private final long committedSequence;
  private final LongConsumer progress;
  private List<WriteBody> batch = new ArrayList<>();
  private int batchBytes;
  private long sequence;
  private long batchRecordCount;
  private long skippedRecordCount;
  private CompletableFuture<?> inFlight = CompletableFuture.completedFuture(null);

  /** {@code progress} receives the number of records in each committed or skipped group. */
  ChunkUploader(OxbowClient client, String session, long committedSequence, LongConsumer progress) {
    this.client = client;
    this.session = session;
    this.committedSequence = committedSequence;
    this.progress = progress;
  }

  @Override
  public void accept(Chunker.Chunk chunk) {
    if (++sequence <= committedSequence) {
      skippedRecordCount += chunk.recordCount();
      progress.accept(chunk.recordCount());
      return;
    }
    batchRecordCount += chunk.recordCount();
    ObjectNode arguments =
        JsonNodeFactory.instance.objectNode().put("partition", chunk.partition());
    arguments.putRawValue("records", new RawValue(new String(chunk.recordsJson(), UTF_8)));
    List<Long> requires = sequence == 1 ? null : List.of(sequence - 1);
    batch.add(
        new WriteBody(
            session, sequence, "put_records", arguments, requires, null, null, null, null));
    batchBytes += chunk.recordsJson().length;
    if (batchBytes >= MAX_BATCH_BYTES || batch.size() == MAX_BATCH_CHUNKS) {
      startBatch();
    }
  }

  /** Returns once every chunk has committed. */
  void finishUpload() {
    startBatch();
    awaitBatch();
  }

  /** Returns how many records an earlier run had committed. */
  long getSkippedRecordCount() {
    return skippedRecordCount;
  }

  private void startBatch() {
    awaitBatch();
    List<WriteBody> remaining = batch;
    long recordCount = batchRecordCount;
    batchRecordCount = 0;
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
              progress.accept(recordCount);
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

  /** Removes the writes that have committed, and returns whether none remains. */
  private boolean commitWrites(List<WriteBody> remaining) {
    if (remaining.isEmpty()) {
      return true;
    }
    for (BatchReply.Result result : client.sendBatch(remaining, VERDICT_WAIT).results()) {
      Problem problem = result.error();
      WriteReply reply = result.write();
      if (problem != null && !problem.retrySafe()) {
        throw new CommandException("the import was refused: " + problem.detail());
      }
      if (reply == null || !reply.hasVerdict()) {
        return false;
      }
      if (reply.reason() != null) {
        throw new CommandException("the import was rejected: " + reply.reason().message());
      }
      remaining.removeFirst();
    }
    return true;
  }
}
