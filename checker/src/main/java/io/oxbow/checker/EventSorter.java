package io.oxbow.checker;

import io.oxbow.checker.history.EventCodec;
import io.oxbow.checker.sort.ExternalSorter;
import io.oxbow.runtime.ByteReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of events by a key that the caller computes. With a spill directory, the consumer
 * takes one batch on a pool thread while the calling thread merges and decodes the next.
 */
final class EventSorter implements AutoCloseable {
  private static final int BATCH_EVENTS = 16_384;

  private record KeyedEvent(EncodedEvent encoded, long key) {}

  private final ExternalSorter sorter;
  private final Executor consumerExecutor;
  private List<KeyedEvent> batch = new ArrayList<>();
  private CompletableFuture<Void> previousBatch = CompletableFuture.completedFuture(null);

  EventSorter(@Nullable Path spillDirectory, long bufferBytes) {
    sorter = new ExternalSorter(spillDirectory, bufferBytes);
    consumerExecutor = spillDirectory == null ? Runnable::run : ForkJoinPool.commonPool();
  }

  void addEvent(long key, EncodedEvent encoded) {
    sorter.addRecord(key, encoded.buffer(), encoded.offset(), encoded.length());
  }

  /** Calls {@code consumer} for one event at a time, in order, and returns after the last call. */
  void drainEvents(ObjLongConsumer<EncodedEvent> consumer) {
    sorter.drainRecords(
        (bytes, key) -> {
          var event = EventCodec.readEvent(new ByteReader(bytes));
          batch.add(new KeyedEvent(new EncodedEvent(event, bytes, 0, bytes.length), key));
          if (batch.size() == BATCH_EVENTS) {
            submitBatch(consumer);
          }
        });
    submitBatch(consumer);
    awaitPreviousBatch();
  }

  @Override
  public void close() {
    sorter.close();
  }

  private void submitBatch(ObjLongConsumer<EncodedEvent> consumer) {
    awaitPreviousBatch();
    List<KeyedEvent> full = batch;
    batch = new ArrayList<>();
    previousBatch =
        CompletableFuture.runAsync(
            () -> full.forEach(keyed -> consumer.accept(keyed.encoded(), keyed.key())),
            consumerExecutor);
  }

  private void awaitPreviousBatch() {
    try {
      previousBatch.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }
}
