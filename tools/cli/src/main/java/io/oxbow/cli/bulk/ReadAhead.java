package io.oxbow.cli.bulk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a producer on a thread of its own, ahead of a consumer on the calling thread. The consumer
 * sees the items, and then any failure of the producer, in the order of a direct call.
 */
final class ReadAhead<T> {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int MAX_QUEUED_BATCHES = 4;

  interface Producer<T> {
    void produceItems(Consumer<T> sink) throws IOException;
  }

  interface ItemHandler<T> {
    void handleItem(T item) throws IOException;
  }

  private record Batch<T>(List<T> items, boolean last, @Nullable Throwable failure) {}

  private final BlockingQueue<Batch<T>> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
  private final ToIntFunction<T> sizeBytes;
  private List<T> items = new ArrayList<>();
  private long itemBytes;

  private ReadAhead(ToIntFunction<T> sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  /** {@code sizeBytes} estimates an item's memory, to bound what is queued. */
  static <T> void transferItems(
      Producer<T> producer, ToIntFunction<T> sizeBytes, ItemHandler<T> consumer)
      throws IOException {
    ReadAhead<T> readAhead = new ReadAhead<>(sizeBytes);
    Thread thread =
        Thread.ofPlatform()
            .name("read-ahead")
            .daemon()
            .start(() -> readAhead.runProducer(producer));
    try {
      readAhead.runConsumer(consumer);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for input");
    } finally {
      thread.interrupt();
    }
  }

  private void runConsumer(ItemHandler<T> consumer) throws IOException, InterruptedException {
    Batch<T> batch;
    do {
      batch = batches.take();
      for (T item : batch.items()) {
        consumer.handleItem(item);
      }
    } while (!batch.last());
    switch (batch.failure()) {
      case null -> {}
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      default -> throw (Error) batch.failure();
    }
  }

  private void runProducer(Producer<T> producer) {
    Throwable failure = null;
    try {
      producer.produceItems(this::addItem);
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
    var _ = queueBatch(new Batch<>(items, true, failure));
  }

  private void addItem(T item) {
    items.add(item);
    itemBytes += sizeBytes.applyAsInt(item);
    if (itemBytes >= BATCH_BYTES) {
      if (!queueBatch(new Batch<>(items, false, null))) {
        throw new CancellationException("the consumer has ended");
      }
      items = new ArrayList<>();
      itemBytes = 0;
    }
  }

  /** Returns false if the consumer has ended. */
  private boolean queueBatch(Batch<T> batch) {
    try {
      batches.put(batch);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
