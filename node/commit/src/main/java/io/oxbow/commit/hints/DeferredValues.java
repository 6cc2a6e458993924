package io.oxbow.commit.hints;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Holds encoded batches of supplied values until a lagging member nears their blocks. Decoded, they
 * would take three times the memory, and evict the records that it needs next. It would then read
 * every live write's keys from its own disk, and lag further. Owned by the loop of the {@link
 * HintExchange}.
 */
final class DeferredValues {
  /** The decoded records of one CSN take less than this on average. */
  private static final int DECODED_BYTES_PER_CSN = 512;

  /** The encoded batches may take this multiple of the decoded records' memory. */
  private static final int ENCODED_MEMORY_FACTOR = 2;

  private static final int BATCH_OVERHEAD_BYTES = 128;
  private static final long POLL_INTERVAL_MILLIS = 10;

  /** A batch of another history may never be reached. */
  private static final long TIMEOUT_MILLIS = 60_000;

  private record Batch(long csn, long sizeBytes, long deadlineMillis, Runnable onDue) {}

  private final Clock clock;
  private final EventLoop loop;
  private final LongSupplier appliedCsn;
  private final long maxLeadCsnCount;
  private final long maxBytes;
  private final Metrics.Counter deferredBatches;
  private final Queue<Batch> batches = new PriorityQueue<>(Comparator.comparingLong(Batch::csn));
  private long sizeBytes;

  DeferredValues(
      Clock clock, EventLoop loop, LongSupplier appliedCsn, long maxDecodedBytes, Metrics metrics) {
    this.clock = clock;
    this.loop = loop;
    this.appliedCsn = appliedCsn;
    maxLeadCsnCount = maxDecodedBytes / DECODED_BYTES_PER_CSN;
    maxBytes = ENCODED_MEMORY_FACTOR * maxDecodedBytes;
    deferredBatches =
        metrics.getCounter(
            "commit_deferred_value_batches", "Supplied batches held while this member lagged");
  }

  /** Returns whether a batch that was read at {@code csn} may be needed soon. */
  boolean isDue(long csn) {
    return csn - appliedCsn.getAsLong() <= maxLeadCsnCount;
  }

  /** Calls {@code onDue} once {@code csn} is due, unless the memory is full or it times out. */
  void deferBatch(long csn, int encodedBytes, Runnable onDue) {
    long batchBytes = (long) BATCH_OVERHEAD_BYTES + encodedBytes;
    if (sizeBytes + batchBytes > maxBytes) {
      return;
    }
    if (batches.isEmpty()) {
      loop.schedule(POLL_INTERVAL_MILLIS, this::releaseBatches);
    }
    batches.add(new Batch(csn, batchBytes, clock.getMonotonicMillis() + TIMEOUT_MILLIS, onDue));
    sizeBytes += batchBytes;
    deferredBatches.increment();
  }

  private void releaseBatches() {
    for (Batch first; (first = batches.peek()) != null; sizeBytes -= batches.remove().sizeBytes()) {
      if (isDue(first.csn())) {
        first.onDue().run();
      } else if (clock.getMonotonicMillis() < first.deadlineMillis()) {
        loop.schedule(POLL_INTERVAL_MILLIS, this::releaseBatches);
        return;
      }
    }
  }
}
