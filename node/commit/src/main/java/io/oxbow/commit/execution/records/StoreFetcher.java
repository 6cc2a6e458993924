package io.oxbow.commit.execution.records;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one command's cache misses as a batch. A store that overlaps its reads gets them all on the
 * caller's thread. Otherwise each read blocks a thread, so they are split over many. Any thread may
 * use it.
 */
public final class StoreFetcher {
  /** Handing a slice to another thread costs about as much as one read from the block cache. */
  private static final int MIN_SLICE_KEY_COUNT = 4;

  /**
   * Concurrent tasks do not see each other's reads until those have ended. So each stops at this
   * size, and a further task continues its slice.
   */
  private static final long MAX_TASK_BYTES = 256 << 10;

  private final CommitState state;
  private final Executor threads;
  private final int threadCount;

  public StoreFetcher(CommitState state, Executor threads, int threadCount) {
    this.state = state;
    this.threads = threads;
    this.threadCount = threadCount;
  }

  /**
   * Reads the distinct, ascending {@code keys}, of which there must be at least one. It leaves keys
   * out once the records reach {@code maxBytes}.
   *
   * @param onRecord gets each read key's live record, or null, and its index; from several threads
   * @param onFinished runs on the thread that ends last, and sees all that {@code onRecord} did
   */
  public void fetchRecords(
      List<RecordKey> keys,
      long maxBytes,
      ObjIntConsumer<@Nullable Effect> onRecord,
      Runnable onFinished) {
    int sliceCount =
        state.useStore(store -> store.getKeyValueStore().overlapsReads())
            ? 1
            : Math.clamp(keys.size() / MIN_SLICE_KEY_COUNT, 1, threadCount);
    Fetch fetch = new Fetch(keys, sliceCount, maxBytes, onRecord, onFinished);
    for (long slice = 0; slice < sliceCount; slice++) {
      fetch.submitSlice(
          (int) (keys.size() * slice / sliceCount), (int) (keys.size() * (slice + 1) / sliceCount));
    }
  }

  /** One call of {@link #fetchRecords}. */
  private final class Fetch {
    private final List<RecordKey> keys;
    private final ObjIntConsumer<@Nullable Effect> onRecord;
    private final Runnable onFinished;
    private final Executor executor;
    private final long maxTaskBytes;
    private final AtomicLong remainingBytes;
    private final AtomicInteger pendingSliceCount;

    Fetch(
        List<RecordKey> keys,
        int sliceCount,
        long maxBytes,
        ObjIntConsumer<@Nullable Effect> onRecord,
        Runnable onFinished) {
      this.keys = keys;
      this.onRecord = onRecord;
      this.onFinished = onFinished;
      executor = sliceCount == 1 ? Runnable::run : threads;
      maxTaskBytes = sliceCount == 1 ? Long.MAX_VALUE : MAX_TASK_BYTES;
      remainingBytes = new AtomicLong(maxBytes);
      pendingSliceCount = new AtomicInteger(sliceCount);
    }

    void submitSlice(int start, int end) {
      executor.execute(() -> readSlice(start, end));
    }

    /** Slices may see different flushes; the final pass finds all such changes in the cache. */
    private void readSlice(int start, int end) {
      long maxBytes = Math.min(remainingBytes.get(), maxTaskBytes);
      List<@Nullable Effect> records =
          state.useStore(store -> store.getLeadingRecords(keys.subList(start, end), maxBytes));
      for (int index = 0; index < records.size(); index++) {
        Effect record = records.get(index);
        remainingBytes.addAndGet(record == null ? 0 : -record.getSizeBytes());
        onRecord.accept(record, start + index);
      }
      if (start + records.size() < end && maxBytes == maxTaskBytes) {
        submitSlice(start + records.size(), end);
      } else if (pendingSliceCount.decrementAndGet() == 0) {
        onFinished.run();
      }
    }
  }
}
